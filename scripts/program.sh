# Sourced by the launcher. Each build goes into a folder of its own, and the link target/program
# moves when it is complete. So a build never changes the jars under a running node or command.

# Sets `options` to what the JVM needs to run the jars in a folder. A second argument names the command:
# any but `node` also gets the lab's jar, and the libraries for workbooks and Parquet.
use_program() {
  local jars=("$1"/*.jar)
  [[ ${2:-} == node ]] || jars+=("$1/lab/nearjoin-lab.jar" "$1"/formats/*.jar)
  options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -Xlog:disable "-Xlog:all=warning,aot*=off:stderr" -cp "$(IFS=: && echo "${jars[*]}")")
  # Given a cache of older jars, JDK 25.0.3 would run their code. `find` complains if this user may not
  # read the working directory, as under sudo.
  if [[ -f $1/classes.aot && -z $(cd / && find "${jars[@]}" -cnewer "$1/classes.aot") ]]; then
    options+=("-XX:AOTCache=$1/classes.aot")
  fi
}

# Records the classes that short commands load, for the jars in a folder and this very JDK.
cache_classes() {
  rm -f "$1/classes.aot"
  # A cache also fits a longer class path than its own, so this one fits all commands.
  use_program "$1" node
  # The rehearsal has a cluster of its own, which the admin's settings would not fit.
  env -u NEARJOIN_URL -u NEARJOIN_CREDENTIAL_FILE -u NEARJOIN_CA \
    "$JAVA_HOME/bin/java" "${options[@]}" "-XX:AOTCacheOutput=$1/pending.aot" \
    nearjoin.cli.Rehearsal >/dev/null &&
    chmod a+r "$1/pending.aot" && mv "$1/pending.aot" "$1/classes.aot"
}

is_built() {
  local stamp=$root/target/program/begun
  [[ -f $stamp && -z $(find "$root"/*/src/main "$root"/{,*/}pom.xml -newer "$stamp" -print -quit) ]]
}

# Of several launchers, one builds and the others wait for it. macOS has no flock, and no such guard.
build() (
  command -v mvn >/dev/null || { echo "Building nearjoin needs Maven: apt install maven" >&2; exit 1; }
  mkdir -p "$root/target/builds"
  cd "$root/target"
  exec 9>builds.lock </dev/null >&2
  if command -v flock >/dev/null; then flock 9; fi
  if is_built; then exit 0; fi

  echo "Building nearjoin..."
  folder=builds/$(date +%s)-$$
  mkdir "$folder"
  trap 'rm -rf "$folder"' EXIT
  touch "$folder/begun"
  rm -rf "$root"/lab/target/lib "$root"/*/target/nearjoin-*.jar
  (cd "$root" && mvn -B -q -T 3 -Djansi.noreset=true -Dmaven.test.skip -pl lab -am package) || exit 1
  cp "$root"/lab/target/lib/*.jar "$folder"
  mkdir "$folder/lab" && cp "$root/lab/target/nearjoin-lab.jar" "$folder/lab"
  mkdir "$folder/formats"
  mv "$folder"/{aalto,stax2,hardwood,snappy,lz4}-*.jar "$folder/formats"

  cache_classes "$(readlink -f "$folder")" 2>/dev/null || echo "Made no class cache, so commands start more slowly."
  trap - EXIT
  ln -sfn "$folder" program
  # A node that still runs from a deleted build keeps its jars open.
  ls -r builds | tail -n +3 | while read -r old; do rm -rf "builds/$old"; done
)
