// The map of all nodes, in the order of their names. Where the cells are too small to hit, a click zooms in.

import { STATE_COLORS, getOwnerColor } from "./colors.js";
import { createNodeLink, createOwnerLink, createPath, createState } from "./components.js";
import { getElement, updateElement } from "./dom.js";
import { formatCount } from "./format.js";

const TARGET_HEIGHT_PX = 260;
const MAX_CELL_PX = 56;
const MIN_SELECTABLE_CELL_PX = 14;
const MIN_MARKER_PX = 4;
const ZOOM_FACTOR = 16;
const MARKED_STATES = ["quarantined", "drained"]; // Like an urgent one, such a node is visible among 100,000.

const canvas = getElement("map");
let nodes = []; // Rows of [name, state, owner, isLoan].
let selectedName = null;
let isPinned = false; // A click or a key has selected the node, so hovering does not change that.
let zoom = 1;
let layout = { firstIndex: 0, endIndex: 0, cellPx: MAX_CELL_PX, columnCount: 1 };

export function updateMap(newNodes) {
  if (newNodes === nodes) return;
  nodes = newNodes;
  drawMap();
}

function getSelectedIndex() {
  return nodes.findIndex(([name]) => name === selectedName);
}

/** Shows the nodes of the zoom level. They stay the same while the selected one is among them. */
function computeLayout(selectedIndex) {
  const count = Math.ceil(nodes.length / zoom);
  const width = canvas.clientWidth;
  let cellPx = MAX_CELL_PX;
  while (cellPx > 1 && Math.floor(width / cellPx) * Math.floor(TARGET_HEIGHT_PX / cellPx) < count) cellPx--;
  const isShown = selectedIndex >= layout.firstIndex && selectedIndex < layout.endIndex;
  const isUnchanged = isShown && count === layout.endIndex - layout.firstIndex;
  const preferredIndex = isUnchanged ? layout.firstIndex : selectedIndex - Math.floor(count / 2);
  const firstIndex = Math.max(0, Math.min(preferredIndex, nodes.length - count));
  return {
    firstIndex,
    endIndex: firstIndex + count,
    cellPx,
    columnCount: Math.max(1, Math.floor(width / cellPx)),
  };
}

function getNodeColor([, state, owner]) {
  return STATE_COLORS[state] ?? getOwnerColor(owner);
}

function getPosition(index) {
  const offset = index - layout.firstIndex;
  return [
    (offset % layout.columnCount) * layout.cellPx,
    Math.floor(offset / layout.columnCount) * layout.cellPx,
  ];
}

function drawMap() {
  if (canvas.clientWidth === 0) return;
  const selectedIndex = getSelectedIndex();
  layout = computeLayout(selectedIndex);
  const { firstIndex, endIndex, cellPx, columnCount } = layout;
  const scale = Math.ceil(devicePixelRatio); // A fraction would leave seams between the cells.
  canvas.width = canvas.clientWidth * scale;
  canvas.height = Math.max(1, Math.ceil((endIndex - firstIndex) / columnCount)) * cellPx * scale;
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  drawCells(context);
  drawMarkers(context);
  if (selectedIndex >= 0) {
    context.lineWidth = 2;
    context.strokeRect(...getPosition(selectedIndex), cellPx - 1, cellPx - 1);
  }
  drawCaption(nodes[selectedIndex]);
}

function drawCells(context) {
  const { firstIndex, endIndex, cellPx } = layout;
  const side = cellPx > 4 ? cellPx - 1 : cellPx;
  let previousColor = null; // Setting a colour costs more than filling a cell.
  for (let index = firstIndex; index < endIndex; index++) {
    const color = getNodeColor(nodes[index]);
    if (color !== previousColor) context.fillStyle = previousColor = color;
    context.fillRect(...getPosition(index), side, side);
  }
}

function drawMarkers(context) {
  const { firstIndex, endIndex, cellPx } = layout;
  for (let index = firstIndex; index < endIndex; index++) {
    const [, state, owner, isLoan] = nodes[index];
    if (cellPx < MIN_MARKER_PX && (MARKED_STATES.includes(state) || owner?.startsWith("urgent:"))) {
      context.fillStyle = getNodeColor(nodes[index]);
      context.fillRect(...getPosition(index), MIN_MARKER_PX, MIN_MARKER_PX);
    } else if (isLoan) {
      const [x, y] = getPosition(index);
      context.fillStyle = "#fff";
      context.fillRect(x + cellPx / 3, y + cellPx / 3, cellPx / 3, cellPx / 3);
    }
  }
}

function drawCaption(node) {
  const { firstIndex, endIndex } = layout;
  let caption = canZoomIn() ? "Select a region to zoom in." : "Select a node.";
  if (node) {
    const [name, state, owner, isLoan] = node;
    caption = [createNodeLink(name), ": ", createState(state), owner && ", ", createOwnerLink(owner)];
    caption.push(isLoan && ", on loan");
  }
  const range = `Showing ${formatCount(firstIndex + 1)} to ${formatCount(endIndex)} of ${formatCount(nodes.length)}. `;
  updateElement(getElement("map-selection"), zoom > 1 && range, caption);
  getElement("zoom-out").hidden = zoom === 1;
}

function canZoomIn() {
  return layout.cellPx < MIN_SELECTABLE_CELL_PX;
}

function changeZoom(isInward) {
  if (isInward && canZoomIn()) zoom *= ZOOM_FACTOR;
  else if (!isInward && zoom > 1) zoom /= ZOOM_FACTOR;
  drawMap();
}

function selectNode(index) {
  selectedName = nodes[index]?.[0] ?? selectedName;
  drawMap();
}

function findIndex({ offsetX, offsetY }) {
  const { firstIndex, endIndex, cellPx, columnCount } = layout;
  const column = Math.floor(offsetX / cellPx);
  // A touch is rounded to whole pixels, which can move it past the last row.
  const row = Math.floor(Math.min(offsetY, canvas.clientHeight - 1) / cellPx);
  const index = firstIndex + row * columnCount + column;
  return column < columnCount && index < endIndex ? index : -1;
}

function handleKey(event) {
  const steps = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -layout.columnCount, ArrowDown: layout.columnCount };
  if (event.altKey || event.ctrlKey || event.metaKey) return;
  if (event.key in steps) {
    const index = getSelectedIndex();
    isPinned = true;
    selectNode(index < 0 ? layout.firstIndex : index + steps[event.key]);
    event.preventDefault();
  } else if (event.key === "+" || event.key === "-") {
    changeZoom(event.key === "+");
  } else if (event.key === "Enter" && selectedName !== null) {
    location.hash = `#/${createPath("nodes", selectedName)}`;
  }
}

canvas.addEventListener("keydown", handleKey);
canvas.addEventListener("pointerenter", () => (isPinned = false));
canvas.addEventListener("pointermove", (event) => {
  if (!isPinned && !canZoomIn()) selectNode(findIndex(event));
});
canvas.addEventListener("click", (event) => {
  isPinned = true;
  selectNode(findIndex(event));
  if (canZoomIn()) changeZoom(true);
});
getElement("zoom-out").addEventListener("click", () => changeZoom(false));
new ResizeObserver(() => requestAnimationFrame(drawMap)).observe(canvas.parentElement);
