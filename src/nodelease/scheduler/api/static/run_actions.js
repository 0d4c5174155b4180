// The forms with which a user extends or releases an urgent request.

import { postChange } from "./api.js";
import { createPath } from "./components.js";
import { createElement } from "./dom.js";

const DEFAULT_EXTENSION_MINUTES = 10;

const outcomes = new Map(); // Of the latest change, by the path of the request.

/** Returns the forms that the role allows, and the outcome of the latest change. */
export function createRunActions(run, { user, role }, isOpen) {
  const path = createPath("urgent", `${run.id}@${run.user}`);
  const { text, isPending, isError } = outcomes.get(path) ?? {};
  const mayRelease = isOpen && (role === "admin" || (user === run.user && role !== "viewer"));
  const mayExtend = mayRelease && role !== "user" && run.state === "running";
  const createForm = (action, label, ...content) =>
    createElement(
      "form",
      { "data-key": action, "data-path": path, "data-id": run.id, "data-walltime": run.walltime_s },
      content,
      createElement("button", { disabled: isPending && "" }, label),
    );
  const input = { name: "minutes", type: "number", min: 1, value: DEFAULT_EXTENSION_MINUTES, required: "" };
  const field = createElement("label", {}, "Further minutes ", createElement("input", input), " ");
  return createElement(
    "div",
    { class: "actions", "data-key": path },
    mayExtend && createForm("extend", "Extend", field),
    mayRelease && createForm("release", "Release"),
    text && createElement("span", { role: "status", class: isError && "error" }, text),
  );
}

export async function submitRunAction(form) {
  const { key: action, path, id, walltime } = form.dataset;
  if (action === "release" && !confirm(`Release ${id}? That ends its command.`)) return;
  // The walltime is a total, so a second click before the next answer adds nothing.
  const body = action === "extend" ? { walltime_s: Number(walltime) + 60 * form.elements.minutes.value } : {};
  outcomes.set(path, { isPending: true });
  try {
    await postChange(`${path}/${action}`, body);
    outcomes.set(path, { text: action === "extend" ? "Extended." : "Released." });
  } catch (error) {
    const isUnknown = !(error.status < 500);
    outcomes.set(path, { text: `${isUnknown ? "Not confirmed" : "Refused"}: ${error.message}.`, isError: true });
  }
}
