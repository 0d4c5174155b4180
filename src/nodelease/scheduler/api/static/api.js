// The session, and the answers of the HTTP API, which are cached and refreshed while a page shows them.

const REQUEST_TIMEOUT_MS = 6000;
const CHANGE_TIMEOUT_MS = 15000;
const CHANGE_RETRY_INTERVAL_MS = 500;
const DEFAULT_MAX_AGE_MS = 1000;
const MAX_TAIL_BYTES = 65536;
const MIN_CLOCK_OFFSET_S = 5; // The Date header has whole seconds, and takes time to arrive.

const resources = new Map();
let origin = location.origin;
let otherOrigins = [];
let signInError = "";
let clockOffsetS = 0;

/** Dispatches "change" when an answer arrives, and when the session starts or ends. */
export const session = new EventTarget();

export const isSignedIn = () => sessionStorage.getItem("token") !== null;
export const getSignInError = () => signInError;
/** Returns the Unix time of the scheduler, from which the browser's clock may differ. */
export const getServerTime = () => Date.now() / 1000 + clockOffsetS;
export const listOtherOrigins = () => otherOrigins;

export function signIn(text) {
  const token = text.trim();
  const index = token.search(/[^ -~]/);
  if (index >= 0) {
    const codePoint = token.codePointAt(index).toString(16).toUpperCase().padStart(4, "0");
    signOut(
      `Character ${index + 1} of the token is U+${codePoint}, which no token has. Copy the token again.`,
    );
    return;
  }
  sessionStorage.setItem("token", token);
  restartSession("");
}

export function signOut(error = "") {
  sessionStorage.clear();
  restartSession(error);
}

function restartSession(error) {
  signInError = error;
  resources.clear();
  session.dispatchEvent(new Event("change"));
}

/**
 * Returns `{ value, error, answerTime }` of `GET /v1/path` as they are known now, and asks again if they are
 * older than `maxAgeMs`. After an error, `value` is still the last answer.
 */
export function readResource(path, maxAgeMs = DEFAULT_MAX_AGE_MS) {
  if (!resources.has(path)) resources.set(path, { requestTimeMs: -Infinity });
  const resource = resources.get(path);
  resource.isUsed = true;
  const intervalMs = resource.error ? Math.min(maxAgeMs, 2 * DEFAULT_MAX_AGE_MS) : maxAgeMs;
  if (!resource.isLoading && performance.now() - resource.requestTimeMs >= intervalMs)
    refreshResource(path, resource);
  return resource;
}

/** Forgets what has not been read since the previous call, so that no page opens with an old answer. */
export function deleteUnusedResources() {
  for (const [path, resource] of resources) {
    if (!resource.isUsed) resources.delete(path);
    resource.isUsed = false;
  }
}

async function refreshResource(path, resource) {
  Object.assign(resource, { isLoading: true, requestTimeMs: performance.now() });
  try {
    const value = await (path.includes("/logs?") ? fetchOutput(path, resource.value) : fetchValue(path));
    Object.assign(resource, { value, error: null, answerTime: Date.now() / 1000 });
  } catch (error) {
    resource.error = error;
  }
  resource.isLoading = false;
  if (resources.get(path) !== resource) return;
  if (resource.error?.status === 401) signOut(`The token is not accepted: ${resource.error.message}.`);
  else session.dispatchEvent(new Event("change"));
}

/** Reads the end of what has been added since the previous value. */
async function fetchOutput(path, { tail, byteCount } = { tail: new Uint8Array(), byteCount: 0 }) {
  const { value, response } = await sendRequest(`${path}&tail_after=${byteCount}`);
  const chunk = new Uint8Array(value);
  const endOffset = Number(response.headers.get("Nodelease-End-Offset"));
  const kept = byteCount + chunk.length === endOffset ? tail : [];
  return { tail: Uint8Array.from([...kept, ...chunk]).slice(-MAX_TAIL_BYTES), byteCount: endOffset };
}

const fetchValue = async (path) => (await sendRequest(path)).value;

/** Sends the idempotent `POST /v1/path`, again during a failover, and lets every answer be read again. */
export async function postChange(path, body) {
  const deadlineMs = performance.now() + CHANGE_TIMEOUT_MS;
  try {
    for (;;) {
      try {
        return await sendRequest(path, { method: "POST", body: JSON.stringify(body) });
      } catch (error) {
        if ((error.status ?? 503) !== 503 || performance.now() >= deadlineMs) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, CHANGE_RETRY_INTERVAL_MS));
    }
  } finally {
    for (const resource of resources.values()) resource.requestTimeMs = -Infinity;
  }
}

async function sendRequest(path, options = {}) {
  const askedOrigin = origin;
  let response, value;
  try {
    response = await fetch(`${askedOrigin}/dashboard/v1/${path}`, {
      ...options,
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const isJson = response.headers.get("Content-Type").startsWith("application/json");
    value = await (isJson ? response.json() : response.arrayBuffer());
    const offsetS = (Date.parse(response.headers.get("Date")) - Date.now()) / 1000;
    clockOffsetS = Math.abs(offsetS) >= MIN_CLOCK_OFFSET_S ? offsetS : 0;
  } catch {
    switchReplica(askedOrigin);
    throw new Error(`the scheduler at ${new URL(askedOrigin).host} does not answer`);
  }
  if (!response.ok) {
    // A replica that is cut off from the leader answers, but has nothing to show.
    if (response.status === 503 && path.startsWith("overview")) switchReplica(askedOrigin);
    throw Object.assign(new Error(value.message), { status: response.status });
  }
  if (value.endpoints)
    otherOrigins = value.endpoints.filter((endpoint) => endpoint !== location.origin).sort();
  return { value, response };
}

function switchReplica(failedOrigin) {
  const origins = [location.origin, ...otherOrigins];
  origin = origins[(origins.indexOf(failedOrigin) + 1) % origins.length];
}
