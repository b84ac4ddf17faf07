// Signs in and out, and polls the server.

import { TOKEN_KEY, fetchJson, fetchText, getElement, setText } from "./common.js";
import { recordNodes, recordStatus, renderDashboard, resetDashboard } from "./dashboard.js";
import { openRoute, startSearch } from "./explorer.js";
import { recordMetrics, resetStages } from "./stages.js";

const POLL_INTERVAL_MS = 500;
const METRICS_INTERVAL_MS = 2_000;

const emptyBody = document.body.cloneNode(true);
/** Ends every request of the current token. */
let session;

/** Replaces the whole page, so that nothing that the token has read stays for the next one. It needs no server. */
function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  session?.abort();
  document.body.replaceWith(emptyBody.cloneNode(true));
  getElement("sign-in").hidden = false;
  setText("sign-in-error", message);
  getElement("token").focus();
}

/** Passes each `{ reply }` or `{ error }` to `recordOutcome`. */
async function pollServer(readReply, recordOutcome, intervalMs) {
  const { signal } = session;
  while (!signal.aborted) {
    const outcome = await readReply(signal).then((reply) => ({ reply }), (error) => ({ error }));
    if (signal.aborted) return;
    if ([401, 403].includes(outcome.error?.status)) return signOut(outcome.error.message);
    for (const id of ["dashboard", "sign-out", "server-state"]) getElement(id).hidden = false;
    recordOutcome(outcome);
    renderDashboard();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function startSession() {
  session = new AbortController();
  getElement("sign-in").hidden = true;
  resetDashboard();
  resetStages();
  pollServer((signal) => fetchJson("v1/status", signal), recordStatus, POLL_INTERVAL_MS);
  pollServer((signal) => fetchJson("v1/nodes", signal), recordNodes, POLL_INTERVAL_MS);
  pollServer((signal) => fetchText("metrics", signal), recordMetrics, METRICS_INTERVAL_MS);
  // Figures also age while a request hangs.
  const renderTimer = setInterval(renderDashboard, POLL_INTERVAL_MS);
  session.signal.addEventListener("abort", () => clearInterval(renderTimer));
  addEventListener("hashchange", () => openRoute(session.signal), { signal: session.signal });
  openRoute(session.signal);
}

function signIn() {
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (!/^[!-~]+$/.test(token)) return setText("sign-in-error", "a token holds only printable ASCII characters");
  sessionStorage.setItem(TOKEN_KEY, token);
  startSession();
}

// The listeners are on the document, because signing out replaces the body.
document.addEventListener("submit", (event) => {
  event.preventDefault();
  if (event.target.id === "sign-in") signIn();
  else startSearch(getElement("search-text").value, session.signal);
});
document.addEventListener("click", (event) => {
  if (event.target.id !== "sign-out") return;
  history.replaceState(null, "", location.pathname);
  signOut("");
});

if (sessionStorage.getItem(TOKEN_KEY) === null) signOut("");
else startSession();
