// Presents log entries. Amounts stay in minor units, because the ledger does not know a currency's decimal places.

import { createElement, createLink, createTable, formatNumber } from "./common.js";

export const formatAmount = (amount, currency) => [formatNumber(BigInt(amount)), currency].filter(Boolean).join(" ");
export const describeAmount = (amount, currency) => `${formatAmount(amount, currency)} (minor units)`;
export const formatTime = (timestamp) => `${timestamp.slice(0, 23).replace("T", " ").replace("Z", "")} UTC`;
export const formatName = (name) => name.replaceAll("_", " ");
export const linkAccount = (id) => createLink(id, `accounts/${id}`);
export const linkBlock = (height) => createLink(formatNumber(height), `blocks/${height}`);
export const linkPosition = (position) => createLink(formatNumber(position), `positions/${position}`);

/** Returns the text of a reference that is printable ASCII padded with zero bytes, else `hex`, or "" for none. */
export function formatReference(hex) {
  const text = String.fromCharCode(...hex.match(/../g).map((digits) => parseInt(digits, 16)));
  return /^([ -~]*)\0*$/.exec(text)?.[1] ?? hex;
}

/** Returns the columns that mean something for the entry's kind. The others hold 0 or an argument, and 0 is an account id too. */
export function getParties({ kind, status, debit, credit, amount, requested_amount }) {
  const isResolved = ["capture", "void"].includes(kind) && status === "committed";
  if (isResolved || ["transfer", "hold", "expire_hold"].includes(kind)) return { debit, credit, amount };
  if (["open_account", "set_limits", "freeze", "unfreeze"].includes(kind)) return { debit };
  return kind === "capture" ? { amount: requested_amount } : {};
}

export function createStatus({ status, reason }) {
  const className = { committed: "ok", rejected: "error" }[status] ?? "muted";
  return createElement("span", formatName(reason ? `${status}: ${reason}` : status), className);
}

/** Omits the fields whose value is undefined, null, false or empty. */
export function createFieldList(fields) {
  const shownFields = Object.entries(fields).filter(([, value]) => ![undefined, null, false, ""].includes(value));
  return createElement("dl", shownFields.flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]));
}

/** With `account`, the table is its history: its own id is no link, and each row has the balance after the entry. */
export function createEntryTable(entries, account) {
  const showParty = (id) => (id === undefined ? "" : id === account?.id ? id : linkAccount(id));
  const createRow = (entry) => {
    const { debit, credit, amount } = getParties(entry);
    const currency = account ? (debit === account.id || entry.status === "committed") && account.currency : entry.currency;
    const cells = [
      linkPosition(entry.position),
      formatTime(entry.timestamp),
      formatName(entry.kind),
      showParty(debit),
      showParty(credit),
      formatReference(entry.reference),
      createStatus(entry),
      amount === undefined ? "" : formatAmount(amount, currency),
      ...(account ? [entry.balance_after === null ? "unknown" : formatAmount(entry.balance_after, account.currency)] : []),
    ];
    return createElement("tr", cells.map((cell) => createElement("td", cell)));
  };
  const titles = ["Position", "Time", "Kind", "From", "To", "Reference", "Status", "Amount (minor units)"];
  const table = createTable(account ? [...titles, "Balance after"] : titles, entries.map(createRow));
  return createElement("div", table, "entries");
}
