// Shows the account, block or entry that the URL's fragment names.

import { createElement, createLink, formatNumber, getElement, setText } from "./common.js";
import { listRoutes } from "./search.js";
import { createAccountPage, createBlockPage, createPositionPage, createTransferPage } from "./pages.js";

const PAGES = {
  accounts: { title: (key) => `Account ${key}`, createPage: createAccountPage },
  blocks: { title: (key) => `Block ${formatNumber(BigInt(key))}`, createPage: createBlockPage },
  positions: { title: (key) => `Position ${formatNumber(BigInt(key))}`, createPage: createPositionPage },
  transfers: { title: (key) => `Operation ${key}`, createPage: createTransferPage },
};
const ROUTE_PATTERN = /^(?:(accounts|blocks|positions)\/(\d+)|(transfers)\/([\da-f-]{36}))(?:\?from=(\d+))?$/;

/** Only the latest lookup may show its result. */
let lookup;

function parseRoute(route) {
  const [, numberKind, number, idKind, id, from] = ROUTE_PATTERN.exec(route) ?? [];
  const page = PAGES[numberKind ?? idKind];
  if (!page) throw new Error(`the link "#/${route}" names no account, block, position or transfer`);
  return { title: page.title(number ?? id), createPage: (signal) => page.createPage(number ?? id, from, signal) };
}

function renderResult({ content = [], error, time = "" }) {
  setText("lookup-error", error?.message ?? "");
  setText("lookup-time", time);
  getElement("lookup-result").replaceChildren(...content);
}

/** `readContent` returns the nodes to show. */
async function runLookup(readContent, sessionSignal) {
  lookup?.abort();
  lookup = new AbortController();
  const signal = AbortSignal.any([lookup.signal, sessionSignal]);
  renderResult({ time: "waiting for the server" });
  const result = await readContent(signal).then((content) => ({ content }), (error) => ({ error }));
  const time = result.content?.length ? `read at ${new Date().toISOString().slice(11, 19)} UTC` : "";
  if (!signal.aborted) renderResult({ ...result, time });
}

/** Shows the first of `routes`, with links to the others. */
async function createContent([route, ...otherRoutes], signal) {
  if (!route) return [];
  const { title, createPage } = parseRoute(route);
  const links = otherRoutes.flatMap((other) => [" ", createLink(parseRoute(other).title, other)]);
  const alternatives = links.length > 0 ? [createElement("p", ["The number is also", ...links], "muted alternatives")] : [];
  return [createElement("h3", title), ...alternatives, ...(await createPage(signal))];
}

export function openRoute(sessionSignal) {
  return runLookup((signal) => createContent([location.hash.slice(2)], signal), sessionSignal);
}

export function startSearch(text, sessionSignal) {
  const readContent = async (signal) => {
    const routes = await listRoutes(text, signal);
    signal.throwIfAborted();
    if (location.hash !== `#/${routes[0]}`) history.pushState(null, "", `#/${routes[0]}`);
    return createContent(routes, signal);
  };
  return runLookup(readContent, sessionSignal);
}
