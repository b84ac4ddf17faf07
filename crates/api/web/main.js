// Signs in, and polls the server.

import { TOKEN_KEY, createElement, fetchJson, getElement, setText } from "./common.js";
import { recordNodes, recordStatus, renderDashboard } from "./dashboard.js";
import { runLookup } from "./lookup.js";

const POLL_INTERVAL_MS = 500;
const MESSAGE_KEY = "attestlog-sign-out-message";

let renderTimer;

/** Reloads the page, so that nothing that the token has read stays for the next one. */
function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(MESSAGE_KEY, message);
  // The reload waits for the server, which may be paused.
  document.body.replaceChildren(createElement("p", "Signed out. Waiting for the server.", "card"));
  clearInterval(renderTimer);
  location.reload();
}

/** Passes each `{ reply }` or `{ error }` to `recordOutcome`. */
async function pollPath(path, recordOutcome) {
  const outcome = await fetchJson(path).then((reply) => ({ reply }), (error) => ({ error }));
  if (sessionStorage.getItem(TOKEN_KEY) === null) return;
  if ([401, 403].includes(outcome.error?.status)) return signOut(outcome.error.message);
  setTimeout(pollPath, POLL_INTERVAL_MS, path, recordOutcome);
  for (const id of ["dashboard", "sign-out", "server-state"]) getElement(id).hidden = false;
  recordOutcome(outcome);
  renderDashboard();
}

function startPolling() {
  getElement("sign-in").hidden = true;
  pollPath("v1/status", recordStatus);
  pollPath("v1/nodes", recordNodes);
  // Figures also age while a request hangs.
  renderTimer = setInterval(renderDashboard, POLL_INTERVAL_MS);
}

function handleSubmit(id, action) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

handleSubmit("lookup", runLookup);
handleSubmit("sign-in", () => {
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (!/^[!-~]+$/.test(token)) return setText("sign-in-error", "a token holds only printable ASCII characters");
  sessionStorage.setItem(TOKEN_KEY, token);
  startPolling();
});
getElement("sign-out").addEventListener("click", () => signOut(""));

if (sessionStorage.getItem(TOKEN_KEY) === null) {
  getElement("sign-in").hidden = false;
  setText("sign-in-error", sessionStorage.getItem(MESSAGE_KEY) ?? "");
  sessionStorage.removeItem(MESSAGE_KEY);
  getElement("token").focus();
} else {
  startPolling();
}
