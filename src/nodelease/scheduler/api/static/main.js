// Selects the page from the address, and renders it again whenever an answer or a second has come.

import {
  deleteUnusedResources,
  getSignInError,
  isSignedIn,
  listOtherOrigins,
  readResource,
  session,
  signIn,
  signOut,
} from "./api.js";
import { recordSample } from "./chart.js";
import {
  renderEventList,
  renderNodeList,
  renderNodePage,
  renderSearchPage,
  renderUsagePage,
} from "./cluster_pages.js";
import { assignColors } from "./colors.js";
import { createLink, createSection, showMoreRows } from "./components.js";
import { createElement, getElement, updateElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderOverviewPage } from "./overview_page.js";
import { renderPilotList, renderPilotPage, renderTaskPage } from "./pilot_pages.js";
import { submitRunAction } from "./run_actions.js";
import { renderRunList, renderRunPage } from "./run_pages.js";

const RENDER_INTERVAL_MS = 1000;
const OVERVIEW_MAX_AGE_MS = 900;
const MAX_SILENCE_S = 4;

// By the first segment of the path, and then by the number of further segments.
const PAGES = new Map([
  ["", [renderOverviewPage]],
  ["urgent", [renderRunList, renderRunPage]],
  ["jobs", [renderRunList, renderRunPage]],
  ["pilots", [renderPilotList, renderPilotPage, renderTaskPage]],
  ["nodes", [renderNodeList, renderNodePage]],
  ["events", [renderEventList]],
  ["usage", [renderUsagePage]],
  ["search", [renderSearchPage]],
]);

function parseRoute() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  // Unlike decodeURIComponent, it takes a malformed escape literally.
  const decode = (segment) => new URLSearchParams(`segment=${segment}`).get("segment");
  const segments = path.split("/").map(decode);
  const renderPage = PAGES.get(segments[0])?.[segments.length - 1] ?? renderUnknownPage;
  return { segments, query: new URLSearchParams(query), renderPage };
}

function renderUnknownPage() {
  return createSection("This address names no page", createLink("Go to the overview.", ""));
}

function setVisibility(selector, isVisible) {
  for (const element of document.querySelectorAll(selector)) element.hidden = !isVisible;
}

function createOutageAlert({ error, answerTime }) {
  const links = listOtherOrigins().map((origin) => [
    " ",
    createElement("a", { href: origin + location.hash }, origin),
  ]);
  return createElement(
    "p",
    { class: "error", "data-key": "outage" },
    answerTime ? `This page shows the state of ${formatTime(answerTime)}: ` : "Nothing can be shown: ",
    `${error?.message ?? "the scheduler does not answer"}. It keeps trying.`,
    links.length > 0 && [" The other replicas are", links],
  );
}

function render() {
  setVisibility("#sign-in", !isSignedIn());
  setVisibility(".signed-in", isSignedIn());
  updateElement(getElement("sign-in-error"), getSignInError());
  const resource = isSignedIn() ? readResource("overview?with_nodes=false", OVERVIEW_MAX_AGE_MS) : {};
  const { value: overview, error, answerTime } = resource;
  const isStale = Boolean(error) || Date.now() / 1000 - answerTime > MAX_SILENCE_S;
  const warnings = (overview?.status.warnings ?? []).map((text) =>
    createElement("p", {}, `Warning: ${text}.`),
  );
  updateElement(getElement("alerts"), isStale && createOutageAlert(resource), warnings);
  document.querySelector("main").classList.toggle("stale", isStale);

  const route = parseRoute();
  setVisibility(".overview-only", overview && route.renderPage === renderOverviewPage);
  if (overview) assignColors(Object.keys(overview.owned_node_counts));
  if (overview) recordSample(answerTime, overview.owned_node_counts);
  updateElement(getElement("identity"), overview && describeSession(overview));
  updateElement(getElement("page"), overview && route.renderPage({ ...route, overview }));
  deleteUnusedResources();
}

function describeSession({ principal, status }) {
  return `${principal.user} (${principal.role}), leader ${status.leader}`;
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value);
  event.target.reset();
});
getElement("sign-out").addEventListener("click", () => {
  signOut();
  location.reload(); // It discards what the modules hold.
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `#/search?${new URLSearchParams({ name: new FormData(event.target).get("name").trim() })}`;
});
getElement("page").addEventListener("submit", async (event) => {
  event.preventDefault();
  const change = submitRunAction(event.target);
  render();
  await change;
  render();
});
getElement("page").addEventListener("click", ({ target }) => {
  if (target.dataset.table) {
    showMoreRows(target.dataset.table);
    render();
  }
});
addEventListener("hashchange", ({ oldURL, newURL }) => {
  if (oldURL.split("?")[0] !== newURL.split("?")[0]) scrollTo(0, 0);
  render();
});
session.addEventListener("change", render);
setInterval(render, RENDER_INTERVAL_MS);
render();
