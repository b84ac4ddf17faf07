// Finds out what became of a hold.

import { fetchJson } from "./common.js";
import { describeAmount, formatTime, linkPosition } from "./entries.js";

const SCAN_PAGE_ENTRIES = 2_000;

/** Reads the history of `account` from the hold on, until an entry ends the hold. */
async function scanHistory(hold, account, filter, signal) {
  for (let position = hold.position; position !== null; ) {
    const page = await fetchJson(`v1/accounts/${account}/history?from=${position}&limit=${SCAN_PAGE_ENTRIES}&${filter}`, signal);
    const end = page.entries.find((entry) => entry.hold_id === hold.id && entry.status === "committed");
    if (end) return end;
    position = page.next;
  }
  throw new Error(`no entry of account ${account} ends the hold`);
}

/** No index has holds. The less busy account finds a capture or void first, and an expiry follows the deadline closely. */
async function findHoldEnd(hold, minHeight, lookupSignal) {
  const scans = new AbortController();
  const signal = AbortSignal.any([scans.signal, lookupSignal]);
  const deadline = new Date(Date.parse(hold.timestamp) + 1000 * hold.timeout_seconds).toISOString();
  const freshness = `min_height=${minHeight}`;
  return Promise.any([
    scanHistory(hold, hold.debit, freshness, signal),
    scanHistory(hold, hold.credit, freshness, signal),
    scanHistory(hold, hold.debit, `${freshness}&from_time=${deadline}`, signal),
  ]).finally(() => scans.abort());
}

/** Returns the content of a sentence. */
export async function describeHold(hold, currency, signal) {
  let closedHeight;
  try {
    const { expires_at } = await fetchJson(`v1/holds/${hold.id}?min_height=${hold.height}`, signal);
    return [`The hold is open until ${formatTime(expires_at)}.`];
  } catch (error) {
    if (error.status !== 404) return [`The hold's state is unknown: ${error.message}`];
    closedHeight = error.height;
  }
  try {
    const end = await findHoldEnd(hold, closedHeight, signal);
    const events = { capture: `was captured for ${describeAmount(end.amount, currency)}`, void: "was voided", expire_hold: "expired" };
    return [`The hold ${events[end.kind]} at ${formatTime(end.timestamp)}, in position `, linkPosition(end.position), "."];
  } catch (error) {
    return [`The hold is no longer open. Its end was not found: ${error.errors[0].message}`];
  }
}
