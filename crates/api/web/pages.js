// The explorer's pages. Each function takes the route's key and its `from`, and returns the nodes to show.

import { createElement, createLink, fetchJson, findJson, formatNumber } from "./common.js";
import {
  createEntryTable, createFieldList, createStatus, describeAmount, formatName, formatReference, formatTime, getParties,
  linkAccount, linkBlock, linkPosition,
} from "./entries.js";
import { describeHold } from "./holds.js";

const PAGE_ENTRIES = 20;
/** The columns of an entry that are amounts, and those that `createEntryPage` presents in a way of their own. */
const AMOUNT_COLUMNS = /_(amount|balance)$/;
const PRESENTED_COLUMNS = /^(position|height|timestamp|id|kind|debit|credit|amount|reference|status|reason|hold_id|first_position|currency)$/;

const createSummary = (content) => createElement("p", content, "summary");
const createPager = (...links) => createElement("p", links.filter(Boolean), "pager");

/** A part of a page that fails leaves the rest. */
const createErrorNote = (subject) => (error) => [createElement("p", `${subject}: ${error.message}`, "error")];

export async function createAccountPage(id, from, signal) {
  const account = await fetchJson(`v1/accounts/${id}?min_height=0`, signal);
  const describe = (amount) => amount !== null && describeAmount(amount, account.currency);
  const fields = createFieldList({
    Balance: describe(account.balance),
    Held: account.held !== "0" && describe(account.held),
    Available: describe(account.available),
    "Minimum balance": describe(account.min_balance),
    "Maximum balance": describe(account.max_balance),
    Kind: account.kind,
    Frozen: account.frozen && { debit: "debits", credit: "credits", both: "debits and credits" }[account.frozen_direction],
    "At height": linkBlock(account.height),
  });
  const query = `order=desc&limit=${PAGE_ENTRIES}&min_height=${account.height}${from ? `&from=${from}` : ""}`;
  const createHistory = ({ entries, next }) => [
    entries.length > 0 ? createEntryTable(entries, account) : createElement("p", "No entries.", "muted"),
    createPager(from && createLink("Newest", `accounts/${id}`), next !== null && createLink("Older", `accounts/${id}?from=${next}`)),
  ];
  const history = fetchJson(`v1/accounts/${id}/history?${query}`, signal);
  return [fields, ...(await history.then(createHistory, createErrorNote("No history")))];
}

export async function createBlockPage(height, from, signal) {
  const block = await fetchJson(`v1/blocks/${height}?min_height=0`, signal);
  const { certificate } = block;
  const fields = createFieldList({
    Time: formatTime(block.timestamp),
    Entries: formatNumber(block.entry_count),
    Epoch: `${block.epoch}`,
    Hash: block.hash,
    "State root": block.state_root,
    "Signed by": certificate && `stake ${certificate.stake} of ${certificate.total_stake}: ${certificate.signers.join(", ")}`,
  });
  const endPosition = block.first_position + block.entry_count;
  const start = Math.max(block.first_position, Number(from ?? 0));
  const limit = Math.min(PAGE_ENTRIES, endPosition - start);
  const readEntries = () => fetchJson(`v1/log?from=${start}&limit=${limit}&min_height=${height}`, signal);
  const createEntries = ({ entries, next }) => [
    createEntryTable(entries),
    createPager(next < endPosition && createLink("More entries", `blocks/${height}?from=${next}`)),
  ];
  return [
    fields,
    ...(limit > 0 ? await readEntries().then(createEntries, createErrorNote("No entries")) : []),
    createPager(
      block.height > 0 && createLink("Previous block", `blocks/${block.height - 1}`),
      createLink("Next block", `blocks/${block.height + 1}`),
    ),
  ];
}

/** Returns the entry's parties. A capture or void that did not commit names none, so they are its hold's. */
async function readParties(entry, signal) {
  const parties = getParties(entry);
  if (parties.debit !== undefined || !entry.hold_id) return parties;
  const hold = await fetchJson(`v1/transfers/${entry.hold_id}?min_height=${entry.height}`, signal).catch(() => null);
  return hold?.entry?.kind === "hold" ? { ...parties, debit: hold.entry.debit, credit: hold.entry.credit } : parties;
}

async function createEntryPage(entry, signal) {
  const { debit, credit, amount } = await readParties(entry, signal);
  const account = debit && (await findJson(`v1/accounts/${debit}?min_height=${entry.height}`, signal));
  const currency = account?.currency;
  const otherColumns = Object.entries(entry).filter(([name, value]) => !PRESENTED_COLUMNS.test(name) && value !== null);
  const formatColumn = ([name, value]) => [
    formatName(name[0].toUpperCase() + name.slice(1)),
    AMOUNT_COLUMNS.test(name) ? describeAmount(value, currency) : `${value}`,
  ];
  const fields = createFieldList({
    Status: createStatus(entry),
    Kind: formatName(entry.kind),
    Amount: amount && describeAmount(amount, currency),
    [credit === undefined ? "Account" : "From"]: debit && linkAccount(debit),
    To: credit && linkAccount(credit),
    Reference: formatReference(entry.reference),
    Hold: entry.hold_id && createLink(entry.hold_id, `transfers/${entry.hold_id}`),
    "First attempt": entry.first_position !== undefined && linkPosition(entry.first_position),
    Time: formatTime(entry.timestamp),
    Id: createLink(entry.id, `transfers/${entry.id}`),
    Block: linkBlock(entry.height),
    Position: linkPosition(entry.position),
    ...Object.fromEntries(otherColumns.map(formatColumn)),
  });
  if (entry.kind !== "hold" || entry.status !== "committed") return [fields];
  // The search can take long between two busy accounts, so the fields do not wait for it.
  const summary = createSummary("Looking for the end of the hold.");
  describeHold(entry, currency, signal).then((content) => summary.replaceChildren(...content));
  return [summary, fields];
}

export async function createPositionPage(position, _, signal) {
  const { entries, height } = await fetchJson(`v1/log?from=${position}&limit=1&min_height=0`, signal);
  if (entries.length > 0) return createEntryPage(entries[0], signal);
  return [createSummary(`Not in the log up to height ${formatNumber(height)}.`)];
}

export async function createTransferPage(id, _, signal) {
  const result = await fetchJson(`v1/transfers/${id}?min_height=0`, signal);
  if (result.entry) return createEntryPage(result.entry, signal);
  if (result.status === "pending") return [createSummary(`Not in the log up to height ${formatNumber(result.read_height)}.`)];
  return [createFieldList({ Status: createStatus(result), Detail: result.detail })];
}
