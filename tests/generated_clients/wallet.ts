// Pays, holds and reads through types that openapi-typescript generated. Prints what tests/test_generated_clients.py checks.
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

declare const process: { argv: string[] };
const [baseUrl, token, payer, payee, amount] = process.argv.slice(2);
const client = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });

function unwrapReply<T>({ data, error }: { data?: T; error?: unknown }): T {
  if (data === undefined) throw new Error(JSON.stringify(error));
  return data;
}

async function submitOperation(key: string, operation: components["schemas"]["Operation"]) {
  const params = { header: { "Idempotency-Key": `${payer}-${key}` } };
  return unwrapReply(await client.POST("/v1/operations", { params, body: { operations: [operation] } })).results[0];
}

const accounts = { debit: payer, credit: payee };
const transfers = [{ ...accounts, amount, idempotency_key: `${payer}-pay` }];
const payment = unwrapReply(await client.POST("/v1/transfers", { body: { transfers } })).results[0];
const { id } = await submitOperation("hold", { kind: "hold", ...accounts, amount, timeout_seconds: 900 });
const hold = unwrapReply(await client.GET("/v1/holds/{id}", { params: { path: { id } } }));
const account = unwrapReply(await client.GET("/v1/accounts/{id}", { params: { path: { id: payer } } }));
const capture = await submitOperation("capture", { kind: "capture", hold_id: id });
const statement = unwrapReply(await client.GET("/v1/accounts/{id}/statement", { params: { path: { id: payee } } }));
console.log(
  JSON.stringify({
    payment: payment.status,
    hold: [hold.debit, hold.credit, hold.amount],
    account: [account.id, account.balance, account.held, account.available],
    captured: capture.amount,
    statement: [statement.id, statement.balance],
  }),
);
