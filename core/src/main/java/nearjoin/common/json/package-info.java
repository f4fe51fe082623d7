/** The one JSON dialect of the API, the CLI and their files: snake_case names and ISO times. */
package nearjoin.common.json;
