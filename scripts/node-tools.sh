# Sourced from the project's root. Puts Prettier, ESLint and tsc on the PATH, and installs them if needed.
tools=.ci/page
[[ $tools/node_modules/.package-lock.json -nt $tools/package-lock.json ]] || npm ci --silent --prefix $tools
PATH=$PWD/$tools/node_modules/.bin:$PATH
