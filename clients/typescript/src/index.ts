export { Chain } from "./chain.js";
export { Client, type Order } from "./client.js";
export { Account } from "./crypto.js";
export { Expired, Invalid, Problem, Unanswered, type Check } from "./errors.js";
export { verifyEvidence } from "./evidence.js";
export type { Options } from "./failover.js";
export type * from "./formats.js";
export { verifyStatement, type Statement } from "./statement.js";
export { verifyBlock, verifyCertificate, verifyProof, verifyReceipt, verifySlot, type SlotOutcome } from "./verify.js";
