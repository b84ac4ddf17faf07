// Shows where payments spend their time, from the server's histograms. See docs/stages.md.

import { createElement, createTable, getElement } from "./common.js";

const WINDOW_MS = 10_000;
const SERIES_PATTERN = /^attestlog_(?:gateway_)?payment_(?:stage|span)_seconds_(sum|count)\{\w+="(\w+)"\} (\S+)$/gm;
/** In the order of a payment. The spans `origin` and `leader` are left out, because they contain several of these. */
const STAGES = {
  client_backlog: "Waiting in the gateway",
  client_signing: "Signing",
  client_retry: "Waiting to send again",
  cluster: "In the cluster",
  origin_queue: "Waiting at the first sequencer",
  origin_verification: "Verifying the signature",
  wait_handover: "Waiting for a new leader",
  wait_full_blocks: "Waiting behind full blocks",
  wait_timer: "Waiting for the next block",
  wait_parent_build: "Waiting for the previous block's build",
  wait_pipeline: "Waiting for the previous block's votes",
  build: "Building the block",
  verifier_execution: "Executing a received block",
  attest_sync: "Syncing the first vote",
  attest_round: "The first voting round",
  commit_sync: "Syncing the second vote",
  commit_round: "The second voting round",
  publication: "Publishing the block",
  receipt_building: "Building the receipt",
  client_certificate: "Verifying the certificate",
  client_receipt: "Verifying the receipt",
};

/** Oldest first: the time of a scrape, and its totals by `stage/sum` and `stage/count`. */
let scrapes = [];

export function resetStages() {
  scrapes = [];
}

export function recordMetrics({ reply = "" }) {
  const timeMs = performance.now();
  const totals = new Map([...reply.matchAll(SERIES_PATTERN)].map(([, part, stage, value]) => [`${stage}/${part}`, Number(value)]));
  // A failed scrape or a restart of the server starts a new window.
  const continuesScrape = (scrape) => [...scrape.totals].every(([key, value]) => totals.get(key) >= value);
  scrapes = scrapes.filter((scrape) => timeMs - scrape.timeMs <= WINDOW_MS && continuesScrape(scrape));
  if (reply) scrapes.push({ timeMs, totals });
  const getIncrease = (key) => (totals.get(key) ?? 0) - (scrapes[0]?.totals.get(key) ?? 0);
  const means = Object.entries(STAGES)
    .filter(([stage]) => getIncrease(`${stage}/count`) > 0)
    .map(([stage, label]) => [label, (1000 * getIncrease(`${stage}/sum`)) / getIncrease(`${stage}/count`)]);
  const maxMs = Math.max(...means.map(([, meanMs]) => meanMs));
  const createRow = ([label, meanMs]) => {
    const bar = Object.assign(createElement("meter", ""), { max: maxMs, value: meanMs, ariaHidden: "true" });
    return createElement("tr", [label, bar, `${meanMs.toFixed(1)} ms`].map((cell) => createElement("td", cell)));
  };
  const emptyNote = createElement("p", "This server has timed no payment in the last 10 s.", "muted");
  getElement("stages").replaceChildren(means.length > 0 ? createTable(["Stage", "", "Mean"], means.map(createRow)) : emptyNote);
}
