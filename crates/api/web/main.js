// Polls /v1/status and renders it. Every value reaches the page through textContent, so text stays text.

import { Plot } from "./plot.js";

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 10_000;
/** A certificate needs only a quorum, so a healthy verifier can be missing from a few in a row. */
const VOTE_TIMEOUT_MS = 5_000;
/** The rate is averaged over this interval, so that a 200 ms block cadence does not alias with the polling. */
const RATE_INTERVAL_MS = 2_000;
const TOKEN_KEY = "attestlog-token";

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 0 });
const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
const sumStake = (verifiers) => verifiers.reduce((total, verifier) => total + Number(verifier.stake), 0);

const ratePlot = new Plot(getElement("rate-plot"), "");
const latencyPlot = new Plot(getElement("latency-plot"), " ms");
/** The heads of the last VOTE_TIMEOUT_MS, oldest first. */
let recentHeads = [];

function setText(id, text) {
  getElement(id).textContent = text;
}

function createElement(name, text, className = "") {
  return Object.assign(document.createElement(name), { textContent: text, className });
}

/** Returns the reply's JSON, or throws an Error with the problem's detail and the HTTP status. */
async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}

function showSignIn(message = "") {
  sessionStorage.removeItem(TOKEN_KEY);
  setSignedIn(false);
  setText("sign-in-error", message);
  getElement("token").focus();
}

function setSignedIn(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  for (const id of ["dashboard", "sign-out", "server-state", "server-name"]) getElement(id).hidden = !isSignedIn;
}

function showServerState(text, className, notice) {
  Object.assign(getElement("server-state"), { textContent: text, className: `badge ${className}` });
  Object.assign(getElement("notice"), { textContent: notice ?? "", hidden: !notice });
}

function describeCatchUp(progress) {
  if (!progress) return null;
  return `Catching up (${progress.phase}): ${formatNumber(progress.completed)} of ${formatNumber(progress.total)}`;
}

function renderStatus(status) {
  setText("server-name", status.name);
  setText("sequencer", status.sequencer);
  setText("view", `view ${formatNumber(status.view)}`);
  const notice = status.problem ?? describeCatchUp(status.catch_up);
  if (!status.ready) return showServerState("not ready", "warning", notice);
  showServerState(status.voting ? "voting" : "ready", "ok", notice);
  setText("height", formatNumber(status.height));
  setText("chain-head", status.chain_head);
  setText("entry-count", formatNumber(status.next_position));
  setText("block-time", `last block at ${status.timestamp.slice(11, 19)} UTC`);

  const nowMs = performance.now();
  recentHeads = recentHeads.filter((head) => nowMs - head.timeMs <= VOTE_TIMEOUT_MS);
  recentHeads.push({ timeMs: nowMs, height: status.height, position: status.next_position });
  renderPlots(status, nowMs);
  renderVerifiers(status);
}

function renderPlots(status, nowMs) {
  const start = recentHeads.findLast((head) => nowMs - head.timeMs >= RATE_INTERVAL_MS) ?? recentHeads[0];
  if (start.timeMs < nowMs) {
    const rate = (1000 * (status.next_position - start.position)) / (nowMs - start.timeMs);
    ratePlot.addSample(nowMs, rate);
    setText("rate-value", formatNumber(rate));
  }
  const latencyMs = status.finality_latency_us / 1000;
  latencyPlot.addSample(nowMs, latencyMs);
  setText("latency-value", `${latencyMs.toFixed(1)} ms`);
}

function renderVerifiers({ verifiers, height }) {
  const totalStake = sumStake(verifiers);
  const isVoting = (verifier) => verifier.vote_height > 0 && verifier.vote_height >= recentHeads[0].height;
  const voters = verifiers.filter(isVoting);
  setText("voting-stake", formatPercent(sumStake(voters) / totalStake));
  setText("quorum", `${voters.length} of ${verifiers.length} verifiers; quorum > ⅔`);
  const rows = verifiers.map((verifier) => {
    const hasVoted = verifier.vote_height > 0;
    const row = createElement("tr", "");
    row.append(
      createElement("td", verifier.name),
      createElement("td", `${formatNumber(verifier.stake)} (${formatPercent(verifier.stake / totalStake)})`),
      createElement("td", hasVoted ? formatNumber(verifier.vote_height) : "none"),
      createElement("td", hasVoted ? formatNumber(Math.max(height - verifier.vote_height, 0)) : ""),
      isVoting(verifier) ? createElement("td", "voting", "ok") : createElement("td", "not seen", "warning"),
    );
    return row;
  });
  const half = Math.ceil(rows.length / 2);
  const columns = rows.length > 8 ? [rows.slice(0, half), rows.slice(half)] : [rows];
  getElement("verifiers").replaceChildren(...columns.map(createVerifierTable));
}

function createVerifierTable(rows) {
  const table = createElement("table", "");
  const titles = ["Name", "Stake", "Last vote", "Lag (blocks)", "Votes"];
  table.createTHead().insertRow().append(...titles.map((title) => createElement("th", title)));
  table.createTBody().append(...rows);
  return table;
}

async function refreshStatus() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return;
  const outcome = await fetchJson("v1/status").then((status) => ({ status }), (error) => ({ error }));
  if (token !== sessionStorage.getItem(TOKEN_KEY)) return;
  if ([401, 403].includes(outcome.error?.status)) return showSignIn(outcome.error.message);
  setSignedIn(true);
  if (outcome.error) showServerState("unreachable", "error", outcome.error.message);
  else renderStatus(outcome.status);
}

async function pollStatus() {
  await refreshStatus().finally(() => setTimeout(pollStatus, POLL_INTERVAL_MS));
}

/** Returns [name, text] pairs, with the fields of a nested object under dotted names. */
function flattenFields(object, prefix = "") {
  return Object.entries(object).flatMap(([name, value]) => {
    if (value === null || value.length === 0) return [];
    if (Array.isArray(value)) return [[prefix + name, value.join(", ")]];
    return typeof value === "object" ? flattenFields(value, `${prefix}${name}.`) : [[prefix + name, `${value}`]];
  });
}

async function runLookup() {
  const key = encodeURIComponent(getElement("lookup-key").value.trim());
  getElement("lookup-result").replaceChildren();
  setText("lookup-error", "");
  try {
    const fields = flattenFields(await fetchJson(`v1/${getElement("lookup-kind").value}/${key}?min_height=0`));
    const items = fields.flatMap(([name, text]) => [createElement("dt", name), createElement("dd", text)]);
    getElement("lookup-result").replaceChildren(...items);
  } catch (error) {
    setText("lookup-error", error.message);
  }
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
  if (!/^[!-~]+$/.test(token)) return showSignIn("a token holds only printable ASCII characters");
  sessionStorage.setItem(TOKEN_KEY, token);
  refreshStatus();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
if (sessionStorage.getItem(TOKEN_KEY) === null) showSignIn();
pollStatus();
