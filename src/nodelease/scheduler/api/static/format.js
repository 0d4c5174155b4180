// Values as people read them. Every time is Unix time in seconds, and a missing value gives null.

import { getServerTime } from "./api.js";

const DURATION_UNITS = [
  ["d", 86400],
  ["h", 3600],
  ["m", 60],
  ["s", 1],
];
const MAX_HOST_LIST_LENGTH = 2000;

const dateFormat = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" };
const formatThisYear = new Intl.DateTimeFormat(undefined, dateFormat).format;
const formatOtherYear = new Intl.DateTimeFormat(undefined, { ...dateFormat, year: "numeric" }).format;
const zoneFormat = { ...dateFormat, year: "numeric", timeZoneName: "shortOffset" };
const formatWithZone = new Intl.DateTimeFormat(undefined, zoneFormat).format;

export const formatCount = (count) => Math.round(count ?? 0).toLocaleString();
export const sumValues = (values) => values.reduce((sum, value) => sum + (value ?? 0), 0);
export const truncateText = (text, length) => (text.length > length ? `${text.slice(0, length)}…` : text);

export function formatTime(time) {
  if (time == null) return null;
  const date = new Date(time * 1000);
  if (isRepeated(date)) return formatWithZone(date);
  return date.getFullYear() === new Date().getFullYear() ? formatThisYear(date) : formatOtherYear(date);
}

/** Returns whether the local time of `date` occurs twice, at the end of daylight saving time. */
function isRepeated(date) {
  const getOffset = (shiftMinutes) => new Date(date.getTime() + shiftMinutes * 60_000).getTimezoneOffset();
  const offset = getOffset(0);
  return [-1440, 1440].map(getOffset).some((other) => other !== offset && getOffset(other - offset) === other);
}

/** Unless `isComplete`, `slotS` is only the measured part. */
export function formatWork(slotS, isComplete, formatAmount = formatSlotSeconds) {
  if (isComplete) return formatAmount(slotS);
  return slotS > 0 ? `at least ${formatAmount(slotS)}` : "not measured";
}

function formatSlotSeconds(slotS) {
  return `${slotS < 10 ? Number(slotS.toFixed(1)) : formatCount(slotS)} slot-s`;
}

/** Adds how far ahead a future time is. */
export function formatDueTime(time) {
  const remainingS = Math.round(time - getServerTime());
  return remainingS > 0 ? `${formatTime(time)} (in ${formatDuration(remainingS)})` : formatTime(time);
}

/** Returns the two largest units, as the command line accepts them. */
export function formatDuration(durationS) {
  if (durationS == null) return null;
  if (durationS < 60) return `${Number(durationS.toFixed(2))}s`;
  let remainingS = Math.round(durationS);
  const index = DURATION_UNITS.findIndex(([, unitS]) => remainingS >= unitS);
  let text = "";
  for (const [unit, unitS] of DURATION_UNITS.slice(index, index + 2)) {
    if (remainingS >= unitS) text += `${Math.floor(remainingS / unitS)}${unit}`;
    remainingS %= unitS;
  }
  return text;
}

export function formatAssignments(assignments) {
  return Object.entries(assignments ?? {})
    .map(([key, value]) => `${key}=${value}`)
    .join(", ");
}

export function formatCounts(counts) {
  const entries = Object.entries(counts).filter(([, count]) => count);
  return entries.map(([state, count]) => `${formatCount(count)} ${state}`).join(", ");
}

/** Returns an argument vector as a shell would take it. */
export function formatCommand(argv) {
  const quote = (text) => (/^[\w@%+=:,./-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);
  return argv.map(quote).join(" ");
}

/** Folds names into a host list such as `node[001-300,307]`. */
export function formatHostList(names) {
  const rangesByPrefix = new Map();
  for (const name of [...names].sort()) {
    const [, prefix, digits] = name.match(/^(.*?)(\d*)$/);
    const key = digits ? `${prefix}[` : name;
    if (!rangesByPrefix.has(key)) rangesByPrefix.set(key, []);
    const ranges = rangesByPrefix.get(key);
    const last = ranges.at(-1)?.[1];
    if (last?.length === digits.length && digits - last === 1) ranges.at(-1)[1] = digits;
    else ranges.push([digits, digits]);
  }
  const items = [...rangesByPrefix].map(([key, ranges]) => {
    const text = ranges.map(([first, last]) => (first === last ? first : `${first}-${last}`)).join(",");
    return /[,-]/.test(text) ? `${key}${text}]` : key.replace("[", "") + text;
  });
  return truncateText(items.join(","), MAX_HOST_LIST_LENGTH);
}
