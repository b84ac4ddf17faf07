// Recognizes what a search text names.

import { fetchJson, findJson } from "./common.js";

const MAX_NUMBER = 2n ** 64n - 1n;
const NUMBER_KINDS = { account: "accounts", block: "blocks", height: "blocks", position: "positions" };

async function hasPosition(position, signal) {
  const page = await fetchJson(`v1/log?from=${position}&limit=1&min_height=0`, signal);
  return page.entries.length > 0;
}

/** Returns the routes that exist for a number, the likeliest first. A failed check keeps its route, whose page then has the error. */
async function listNumberRoutes(number, isGrouped, signal) {
  const checks = {
    accounts: findJson(`v1/accounts/${number}?min_height=0`, signal),
    blocks: findJson(`v1/blocks/${number}?min_height=0`, signal),
    positions: hasPosition(number, signal),
  };
  // The page writes heights and positions with commas, and account ids without.
  const kinds = isGrouped ? ["blocks", "positions", "accounts"] : ["accounts", "blocks", "positions"];
  const results = await Promise.allSettled(kinds.map((kind) => checks[kind]));
  const found = kinds.filter((_, index) => results[index].value);
  const failed = kinds.filter((_, index) => results[index].status === "rejected");
  if (found.length + failed.length === 0) throw new Error(`${number} is no account id, final height or log position`);
  return [...found, ...failed].map((kind) => `${kind}/${number}`);
}

/** Returns the routes that `text` can mean, the likeliest first, or throws an Error that says why there is none. */
export async function listRoutes(text, signal) {
  const value = text.trim().replace(/^["'{]|["'}]$/g, "");
  const id = /^(\w{8})-?(\w{4})-?(\w{4})-?(\w{4})-?(\w{12})$/.exec(value.toLowerCase());
  if (id && /^[\da-f-]+$/.test(id[0])) return [`transfers/${id.slice(1).join("-")}`];
  if (/^\d{4}-\d\d-\d\d[T ]\d\d:/i.test(value)) {
    const time = value.toUpperCase().replace(/ UTC$/, "Z").replace(" ", "T");
    return [`blocks/${(await fetchJson(`v1/heights?time=${encodeURIComponent(time)}&min_height=0`, signal)).height}`];
  }
  if (/^[\da-f]{64}$/i.test(value)) throw new Error("a hash cannot be looked up; search for the block's height");
  if (/^\d{4}-\d\d-\d\d$/.test(value)) throw new Error(`${value} needs a time and a zone, as in ${value}T00:00:00Z`);
  const [, word, digits] = /^(account|block|height|position)?[\s:#]*\+?(\d[\d\s,_-]*)$/i.exec(value) ?? [];
  if (!digits) throw new Error(`"${value}" is no transfer id, account id, height, log position or time`);
  const number = BigInt(digits.replace(/\D/g, ""));
  if (number > MAX_NUMBER) throw new Error(`${number} is above the largest account id, ${MAX_NUMBER}`);
  return word ? [`${NUMBER_KINDS[word.toLowerCase()]}/${number}`] : listNumberRoutes(number, digits.includes(","), signal);
}
