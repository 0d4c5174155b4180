// The colours of owners and node states. A pilot keeps its colour across reloads.

export const STATE_COLORS = {
  free: "#dfe4ea",
  offered: "#b8c2cc",
  reserved: "#8793a1",
  draining: "#f4a300",
  drained: "#6b5b4d",
  quarantined: "#111111",
};
// Red is kept for urgent requests, and violet for batch jobs.
const KIND_COLORS = { urgent: "#d62839", job: "#7b4fb3", pilot: "#9fc3bd" };
const PILOT_COLORS = ["#2a7ab9", "#5ba83a", "#43c1c9", "#1d5c48", "#a9cf54", "#1b3f7a", "#85b6ee", "#8a8a26"];
const MAX_STORED_COLOR_COUNT = 2000;

const pilotColors = new Map(JSON.parse(sessionStorage.getItem("colors") ?? "[]"));

/** `owner` is `KIND:NAME`, or `KIND` for the sum of several. */
export function getOwnerColor(owner) {
  if (!owner.startsWith("pilot:")) return KIND_COLORS[owner.split(":")[0]];
  if (!pilotColors.has(owner)) {
    pilotColors.set(owner, PILOT_COLORS[pilotColors.size % PILOT_COLORS.length]);
    sessionStorage.setItem("colors", JSON.stringify([...pilotColors].slice(0, MAX_STORED_COLOR_COUNT)));
  }
  return pilotColors.get(owner);
}
