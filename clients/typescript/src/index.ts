export { Client, type ClientOptions, UnsettledError } from "./client.js";
export { RetryBudget } from "./retry.js";
export { Transaction } from "./transaction.js";
export type { AbortReason, Guard, Integer, Key, Outcome, Score, ScoreGuard, Value } from "./transaction.js";
export { ErrorReply } from "@redis/client";
