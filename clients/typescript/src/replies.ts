// Turns node-redis's replies into JavaScript values, and loses no byte or digit of them.

import { isUtf8 } from "node:buffer";

import { RESP_TYPES } from "@redis/client";

/**
 * Left to itself, node-redis drops a field that is named `__proto__`, and rounds a large integer. So it
 * is asked for these forms, in which only an integer is a string, and `decode` does the rest.
 */
export const FORMS = {
  [RESP_TYPES.MAP]: Map,
  [RESP_TYPES.NUMBER]: String,
  [RESP_TYPES.SIMPLE_STRING]: Buffer,
  [RESP_TYPES.BLOB_STRING]: Buffer,
  [RESP_TYPES.VERBATIM_STRING]: Buffer,
};

/** In these forms a map's names keep their bytes, but a map cannot be told from an array. */
export const FLAT_FORMS = { ...FORMS, [RESP_TYPES.MAP]: Array };

/** In a name that is not UTF-8, this is added to each byte above 127. No text has such a character alone. */
const ESCAPE = 0xdc00;

export function decode(reply: unknown): unknown {
  if (Buffer.isBuffer(reply)) return isUtf8(reply) ? reply.toString() : Buffer.from(reply);
  if (typeof reply === "string") return Number.isSafeInteger(Number(reply)) ? Number(reply) : BigInt(reply);
  if (Array.isArray(reply)) return reply.map(decode);
  if (!(reply instanceof Map)) return reply;
  return Object.fromEntries(Array.from(reply, ([name, value]) => [name, decode(value)]));
}

/** node-redis reads the names in a `Map` as UTF-8, and replaces any other bytes. */
export function mayHaveLostNames(reply: unknown): boolean {
  if (Array.isArray(reply)) return reply.some(mayHaveLostNames);
  if (!(reply instanceof Map)) return false;
  return Array.from(reply).some(([name, value]) => `${name}`.includes("\ufffd") || mayHaveLostNames(value));
}

/** Decodes a map that was read in `FLAT_FORMS`. */
export function decodeFlatMap(reply: unknown[]): unknown {
  const items = reply.map(decode);
  return Object.fromEntries(items.flatMap((name, at) => (at % 2 ? [] : [[escapeName(name), items[at + 1]]])));
}

function escapeName(name: unknown): unknown {
  if (!Buffer.isBuffer(name)) return name;
  return Array.from(name, (byte) => String.fromCharCode(byte > 127 ? ESCAPE + byte : byte)).join("");
}

/** The bytes of a name that was escaped, or else the text itself. */
export function unescapeName(text: string): string | Buffer {
  const isEscaped = /[\udc80-\udcff]/u.test(text) && !/[^\p{ASCII}\udc80-\udcff]/u.test(text);
  return isEscaped ? Buffer.from(text, "latin1") : text;
}
