// Renders the last replies of /v1/status and /v1/nodes. A figure that is no longer current is dimmed and has its age.

import { createElement, createTable, formatNumber, getElement, setText } from "./common.js";
import { Plot } from "./plot.js";

/** A reply takes over 1 s while the server waits for a node that does not answer. */
const MAX_REPLY_AGE_MS = 2_500;
/** Longer than the replacement of a failed sequencer. */
const MAX_STALL_MS = 3_000;
/** The rate is averaged over this interval, so that a 200 ms block cadence does not alias with the polling. */
const RATE_INTERVAL_MS = 2_000;
const VIEWS_PER_EPOCH = 10_000_000_000;
const NODE_TITLES = ["Name", "Role", "Stake", "Height", "Delay", "State"];
const STATE_CLASSES = { voting: "ok", ready: "ok", not_ready: "warning", unreachable: "error" };

/** The last value from the server, and whether it is still current. */
class Observation {
  value = null;
  error = null;
  #timeMs = performance.now();
  #isConfirmed = false;

  recordOutcome({ reply, error }) {
    [this.error, this.#isConfirmed] = [error, Boolean(reply)];
    if (reply) [this.value, this.#timeMs] = [reply, performance.now()];
  }

  getCurrentValue() {
    return this.#isConfirmed && performance.now() - this.#timeMs <= MAX_REPLY_AGE_MS ? this.value : null;
  }

  formatAge() {
    return `${formatNumber((performance.now() - this.#timeMs) / 1000)} s`;
  }
}

/** By `data-source` of the cards. `head` is the last status that had the fields of the final head. */
let observations;
let ratePlot, latencyPlot;
/** Oldest first, without a gap in the replies. */
let recentHeads;

export function resetDashboard() {
  observations = { status: new Observation(), head: new Observation(), nodes: new Observation() };
  ratePlot = new Plot(getElement("rate-plot"), "", MAX_REPLY_AGE_MS);
  latencyPlot = new Plot(getElement("latency-plot"), " ms", MAX_REPLY_AGE_MS);
  recentHeads = [];
}

const formatShare = (stake, totalStake) => `${((100 * Number(stake)) / Number(totalStake)).toFixed(1)}%`;
const hasQuorum = (survey) => BigInt(survey.voting_stake) >= BigInt(survey.quorum_stake);
const isWorking = (node) => STATE_CLASSES[node.state] === "ok";
const findEarlierHead = (ageMs) => recentHeads.findLast((head) => recentHeads.at(-1).timeMs - head.timeMs >= ageMs);

export function recordStatus(outcome) {
  if (!observations.head.getCurrentValue()) recentHeads = [];
  const status = outcome.reply;
  observations.status.recordOutcome(outcome);
  observations.head.recordOutcome(status?.ready ? outcome : {});
  if (!status) return;
  setText("server-name", status.name);
  const view = status.view - status.epoch * VIEWS_PER_EPOCH;
  setText("view", `epoch ${formatNumber(status.epoch)}${view > 0 ? `, view ${formatNumber(view)}` : ""}`);
  if (status.ready) recordHead(status);
}

function recordHead(status) {
  setText("height", formatNumber(status.height));
  getElement("height").href = `#/blocks/${status.height}`;
  setText("chain-head", status.chain_head);
  setText("entry-count", formatNumber(status.next_position));
  setText("block-time", `last block at ${status.timestamp.slice(11, 19)} UTC`);

  const nowMs = performance.now();
  recentHeads = recentHeads.filter((head) => nowMs - head.timeMs <= MAX_STALL_MS + MAX_REPLY_AGE_MS);
  recentHeads.push({ timeMs: nowMs, height: status.height, position: status.next_position });
  const start = findEarlierHead(RATE_INTERVAL_MS) ?? recentHeads[0];
  const rate = (1000 * (status.next_position - start.position)) / (nowMs - start.timeMs);
  if (rate >= 0) ratePlot.addSample(nowMs, rate);
  setText("rate-value", rate >= 0 ? formatNumber(rate) : "");
  // A server repeats its last latency while the log has stopped, and reports 0 if it knows none.
  const latencyMs = status.height > start.height ? status.finality_latency_us / 1000 : 0;
  if (latencyMs > 0) latencyPlot.addSample(nowMs, latencyMs);
  setText("latency-value", latencyMs > 0 ? `${latencyMs.toFixed(1)} ms` : "");
}

export function recordNodes(outcome) {
  observations.nodes.recordOutcome(outcome);
  const survey = outcome.reply;
  if (!survey) return;
  const verifiers = survey.nodes.filter((node) => node.role === "verifier");
  const comparison = hasQuorum(survey) ? "quorum > ⅔" : "below the quorum";
  setText("voting-stake", formatShare(survey.voting_stake, survey.total_stake));
  getElement("voting-stake").classList.toggle("error", !hasQuorum(survey));
  setText("quorum", `${verifiers.filter(isWorking).length} of ${verifiers.length} verifiers; ${comparison}`);
  const rows = survey.nodes.map((node) => createNodeRow(node, survey.total_stake));
  const half = Math.ceil(rows.length / 2);
  const columns = rows.length > 8 ? [rows.slice(0, half), rows.slice(half)] : [rows];
  getElement("nodes").replaceChildren(...columns.map((rows) => createTable(NODE_TITLES, rows)));
}

function createNodeRow({ name, role, stake, state, height, problem, delay_us, yielding, slow }, totalStake) {
  const stakeText = role === "verifier" ? `${formatNumber(stake)} (${formatShare(stake, totalStake)})` : "";
  const stateText = state === "not_ready" && problem ? `not ready: ${problem}` : state.replace("_", " ");
  const texts = [name, role, stakeText, height === undefined ? "" : formatNumber(height)];
  const delayTexts = [delay_us !== undefined && `${(delay_us / 1000).toFixed(1)} ms`, slow && "slow", yielding && "yields"];
  const row = createElement("tr", "");
  row.append(
    ...texts.map((text) => createElement("td", text)),
    createElement("td", delayTexts.filter(Boolean).join(", "), slow ? "warning" : ""),
    createElement("td", stateText, STATE_CLASSES[state]),
  );
  return row;
}

/** Returns a text if the server sees no new blocks. A node without a sequencer may be the only one that is cut off. */
function describeStall(status) {
  const hasProblem = (kind) => status.problems.some((problem) => problem.kind === kind);
  if (hasProblem("no_quorum") || hasProblem("no_finality")) return "the log has stopped";
  const isStalled = status.ready && findEarlierHead(MAX_STALL_MS)?.height === status.height;
  return isStalled || hasProblem("no_sequencer") ? "no new blocks" : null;
}

/** Returns the text and the class of the badge, which is green only while everything is known to work. */
function summarizeState(status, survey) {
  if (!status) return ["unreachable", "error"];
  const stall = describeStall(status);
  if (stall) return [stall, "error"];
  if (!status.ready) return ["not ready", "warning"];
  if (status.problems.length > 0) return ["degraded", "warning"];
  if (!survey) return ["asking the nodes", "muted"];
  const isHealthy = survey.nodes.every((node) => isWorking(node) && !node.slow);
  return isHealthy ? [status.voting ? "voting" : "ready", "ok"] : ["degraded", "warning"];
}

function describeProblem(status, survey) {
  if (!status) {
    const cause = observations.status.error ? `: ${observations.status.error.message}` : "";
    return `No status from the server for ${observations.status.formatAge()}${cause}`;
  }
  if (status.problem) return status.problem;
  if (!status.catch_up) {
    const slowNames = survey?.nodes.filter((node) => node.slow).map((node) => node.name) ?? [];
    return slowNames.length > 0 ? `slow nodes: ${slowNames.join(", ")}` : "";
  }
  const { phase, completed, total } = status.catch_up;
  return `Catching up (${phase}): ${formatNumber(completed)} of ${formatNumber(total)}`;
}

export function renderDashboard() {
  const [status, survey] = [observations.status.getCurrentValue(), observations.nodes.getCurrentValue()];
  const [stateText, stateClass] = summarizeState(status, survey);
  setText("server-state", stateText);
  getElement("server-state").className = `badge ${stateClass}`;
  setText("notice", describeProblem(status, survey));
  if (status) {
    // `status.sequencer` has the current turn, whether or not it runs.
    const isDown = survey?.nodes.some((node) => node.name === status.sequencer && !isWorking(node));
    setText("sequencer", describeStall(status) || isDown ? "none" : status.ready ? status.sequencer : "unknown");
  }
  for (const card of document.querySelectorAll("[data-source]")) {
    const observation = observations[card.dataset.source];
    const isStale = observation.value !== null && !observation.getCurrentValue();
    card.classList.toggle("stale", isStale);
    card.querySelector(".age").textContent = isStale ? `${observation.formatAge()} old` : "";
  }
  for (const plot of [ratePlot, latencyPlot]) plot.drawSamples(performance.now());
}
