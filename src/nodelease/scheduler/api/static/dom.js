// Creates elements and updates the document in place. A string only ever becomes a text node or an attribute.

const SVG_TAGS = new Set(["svg", "g", "path", "pattern", "rect", "title"]);

export const getElement = (id) => document.getElementById(id);

/** Children may be nested in arrays. A child or an attribute that is null, undefined or false is omitted. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

/** Makes `children` the content of `parent`. Unchanged nodes stay, and with them the focus and the selection. */
export function updateElement(parent, ...children) {
  patchChildren(parent, createElement("div", {}, children));
}

function isPresent(value) {
  return value != null && value !== false;
}

function patchChildren(parent, model) {
  const oldNodes = indexChildren(parent);
  const newNodes = indexChildren(model);
  for (const [key, node] of oldNodes) {
    if (!newNodes.has(key)) node.remove();
  }
  let nextNode = parent.firstChild;
  for (const [key, newNode] of newNodes) {
    const node = oldNodes.get(key) ?? newNode;
    if (node !== newNode) patchNode(node, newNode);
    if (node === nextNode) nextNode = node.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
}

/** Identifies each child by its tag, its `data-key` and its index among the siblings that share both. */
function indexChildren(parent) {
  const nodes = new Map();
  const counts = new Map();
  for (const node of parent.childNodes) {
    const kind = `${node.nodeName} ${node.dataset?.key}`;
    counts.set(kind, (counts.get(kind) ?? 0) + 1);
    nodes.set(`${counts.get(kind)} ${kind}`, node);
  }
  return nodes;
}

function patchNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) node.setAttribute(name, value);
  patchChildren(node, model);
}
