/** Numbers and times as people read them. */

const BYTE_UNITS = ["B", "KB", "MB", "GB", "TB"];

/** @param {number} number */
export function count(number) {
  return number.toLocaleString("en");
}

/**
 * @param {number} number
 * @param {string} noun
 * @param {string} plural
 */
export function counted(number, noun, plural = `${noun}s`) {
  return `${count(number)} ${number === 1 ? noun : plural}`;
}

/** @param {number} number */
export function bytes(number) {
  const unit = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, number)) / 3));
  return `${(number / 1000 ** unit).toFixed(unit === 0 ? 0 : 1)} ${BYTE_UNITS[unit]}`;
}

/**
 * @param {number} part
 * @param {number} whole
 */
export function share(part, whole) {
  const percent = (100 * part) / whole;
  return whole === 0 ? "–" : `${percent.toFixed(percent < 1 ? 3 : 2)}%`;
}

/** @param {number} percent */
export function score(percent) {
  return (percent / 100).toFixed(2);
}

/** @param {string} isoTime */
export function time(isoTime) {
  return new Date(isoTime).toLocaleString("en-GB", {
    day: "numeric",
    month: "short",
    year: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
  });
}
