// What the package exports on every platform.
export type { Answer, ClientOptions, FindOptions, LookupOptions } from "./client.js";
export { InvalidError } from "./errors.js";
export { type Marks, memoryMarks } from "./marks.js";
export { type Network, parseNetwork } from "./network.js";
export type { SignedRecord } from "./shown.js";
