// Requests and DOM helpers. Every value reaches the page through textContent, so text stays text.

const REQUEST_TIMEOUT_MS = 10_000;
export const TOKEN_KEY = "attestlog-token";

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 0 });

/** Leaves an unchanged text in place, so that a selection stays and a screen reader does not repeat it. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export function createElement(name, text, className = "") {
  return Object.assign(document.createElement(name), { textContent: text, className });
}

/** Returns the reply's JSON, or throws an Error with the problem's detail, status and height. */
export async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status, height: body.height });
  return body;
}
