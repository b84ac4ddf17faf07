// Looks up a block, a transfer or an account.

import { TOKEN_KEY, createElement, fetchJson, formatNumber, getElement, setText } from "./common.js";

/** Bounds the search for the entry that ended a hold. */
const MAX_HISTORY_PAGES = 10;

/** Only the latest lookup may show its result. */
let lookupCount = 0;

/** Returns [name, text] pairs, with the fields of a nested object under dotted names. */
function flattenFields(object, prefix = "") {
  return Object.entries(object).flatMap(([name, value]) => {
    if (value === null || value.length === 0) return [];
    if (Array.isArray(value)) return [[prefix + name, value.join(", ")]];
    if (typeof value === "object") return flattenFields(value, `${prefix}${name}.`);
    return [[prefix + name, name === "reference" ? formatReference(value) : `${value}`]];
  });
}

/** Returns the text of a reference that is printable ASCII padded with zero bytes, or else `hex`. */
function formatReference(hex) {
  const text = String.fromCharCode(...hex.match(/../g).map((digits) => parseInt(digits, 16)));
  return /^([ -~]+)\0*$/.exec(text)?.[1] ?? hex;
}

async function findHoldEnd(hold, minHeight) {
  let position = hold.position;
  for (let page = 0; page < MAX_HISTORY_PAGES && Number.isInteger(position); page++) {
    const history = await fetchJson(`v1/accounts/${hold.debit}/history?from=${position}&min_height=${minHeight}`);
    const end = history.entries.find((entry) => entry.hold_id === hold.id && entry.status === "committed");
    if (end) return end;
    position = history.next;
  }
  return null;
}

async function describeHold(hold) {
  try {
    const { expires_at } = await fetchJson(`v1/holds/${hold.id}?min_height=${hold.height}`);
    return `The hold is open until ${expires_at}.`;
  } catch (error) {
    if (error.status !== 404) throw error;
    // A sequencer serves no history.
    const end = await findHoldEnd(hold, error.height).catch(() => null);
    if (!end) return "The hold is no longer open: it was captured or voided, or has expired.";
    const event = { capture: `was captured for ${end.amount}`, void: "was voided", expire_hold: "expired" }[end.kind];
    return `The hold ${event} at height ${formatNumber(end.height)}.`;
  }
}

async function readResult(kind, key) {
  const reply = await fetchJson(`v1/${kind}/${encodeURIComponent(key)}?min_height=0`);
  if (reply.status === "pending") {
    return { summary: `Not in the log up to height ${formatNumber(reply.read_height)}.`, fields: [] };
  }
  const isHold = reply.status === "committed" && reply.entry.kind === "hold";
  return { summary: isHold ? await describeHold(reply.entry) : "", fields: flattenFields(reply) };
}

function renderResult({ summary = "", fields = [], error, time = "" }) {
  setText("lookup-summary", summary);
  setText("lookup-error", error?.message ?? "");
  setText("lookup-time", time);
  const items = fields.flatMap(([name, text]) => [createElement("dt", name), createElement("dd", text)]);
  getElement("lookup-result").replaceChildren(...items);
}

export async function runLookup() {
  const index = ++lookupCount;
  renderResult({ time: "waiting for the server" });
  const [kind, key] = [getElement("lookup-kind").value, getElement("lookup-key").value.trim()];
  const result = await readResult(kind, key).catch((error) => ({ error }));
  if (index !== lookupCount || sessionStorage.getItem(TOKEN_KEY) === null) return;
  renderResult({ ...result, time: `read at ${new Date().toISOString().slice(11, 19)} UTC` });
}
