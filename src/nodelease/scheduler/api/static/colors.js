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

/** Gives each of the present `owners` a colour that as few of the others have as possible. */
export function assignColors(owners) {
  const useCounts = new Map(PILOT_COLORS.map((color) => [color, 0]));
  const pilots = owners.filter((owner) => owner.startsWith("pilot:"));
  const maxUseCount = Math.ceil(pilots.length / PILOT_COLORS.length);
  const unassignedPilots = [];
  for (const pilot of pilots) {
    const color = pilotColors.get(pilot);
    if (useCounts.get(color) < maxUseCount) useCounts.set(color, useCounts.get(color) + 1);
    else unassignedPilots.push(pilot);
  }
  for (const pilot of unassignedPilots) {
    // The search starts at a rotating index, so that a new pilot differs from one that has just ended.
    const colors = PILOT_COLORS.map((_, index) => PILOT_COLORS[(pilotColors.size + index) % PILOT_COLORS.length]);
    const color = colors.reduce((best, other) => (useCounts.get(other) < useCounts.get(best) ? other : best));
    useCounts.set(color, useCounts.get(color) + 1);
    setColor(pilot, color);
  }
}

function setColor(pilot, color) {
  pilotColors.set(pilot, color);
  sessionStorage.setItem("colors", JSON.stringify([...pilotColors].slice(-MAX_STORED_COLOR_COUNT)));
}

/** `owner` is `KIND:NAME`, or `KIND` for the sum of several. */
export function getOwnerColor(owner) {
  if (!owner.startsWith("pilot:")) return KIND_COLORS[owner.split(":")[0]];
  if (!pilotColors.has(owner)) setColor(owner, PILOT_COLORS[pilotColors.size % PILOT_COLORS.length]);
  return pilotColors.get(owner);
}
