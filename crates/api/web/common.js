// Requests and DOM helpers. Every value reaches the page as a text node, so text stays text.

const REQUEST_TIMEOUT_MS = 10_000;
export const TOKEN_KEY = "attestlog-token";

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 0 });

/** Leaves an unchanged text in place, so that a selection stays and a screen reader does not repeat it. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** `content` is a string, a node or an array of those. */
export function createElement(name, content, className = "") {
  const element = Object.assign(document.createElement(name), { className });
  element.append(...[content].flat());
  return element;
}

export const createLink = (text, route) => Object.assign(createElement("a", text), { href: `#/${route}` });

export function createTable(titles, rows) {
  const table = createElement("table", "");
  table.createTHead().insertRow().append(...titles.map((title) => createElement("th", title)));
  table.createTBody().append(...rows);
  return table;
}

/** Returns the reply's text, or throws an Error with the problem's detail, status and height. */
export async function fetchText(path, signal) {
  let response, text;
  try {
    response = await fetch(path, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
      cache: "no-store",
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
    });
    text = await response.text();
  } catch (error) {
    const cause = error.name === "TimeoutError" ? `has not answered in ${REQUEST_TIMEOUT_MS / 1000} s` : "is down or unreachable";
    throw new Error(`the server at ${location.host} ${cause}; any other node or gateway serves the same page`);
  }
  if (response.ok) return text;
  // A proxy's error page is no problem document.
  const isProblem = response.headers.get("Content-Type")?.includes("json");
  const { detail = `the server answered with HTTP ${response.status}`, height } = isProblem ? JSON.parse(text) : {};
  throw Object.assign(new Error(detail), { status: response.status, height });
}

export const fetchJson = async (path, signal) => JSON.parse(await fetchText(path, signal));

/** Like `fetchJson`, but returns null for a 404. */
export const findJson = (path, signal) =>
  fetchJson(path, signal).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
