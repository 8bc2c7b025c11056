// Which node leads each slot, as CLUSTER SLOTS last said. A stale map costs only a network hop.

import keySlot from "cluster-key-slot";

import type { Key } from "./transaction.js";

const REFRESH_MS = 10_000;
/** After a failure, the map is fetched again this soon, or after the second time for each of its ranges. */
const MIN_REFRESH_MS = 250;
const MS_PER_RANGE = 1;
const SLOTS = 16_384;
/**
 * Among more leaders than this, a client keeps to those of a few random slots, its homes. If every
 * client sent to every node, their packets would fill the network.
 */
const MAX_ROUTED_NODES = 48;
const HOMES = 4;

/** One range of slots in the reply to CLUSTER SLOTS: its first and last, its leader, and its replicas. */
export type SlotRange = [number, number, ...[string, number][]];

/** One map for all the callers of a client. It knows nodes by their numbers. */
export class SlotMap {
  isStale = false;
  #leaders: Uint16Array | undefined;
  #ranges = 0;
  readonly #homes = Array.from({ length: HOMES }, () => Math.floor(Math.random() * SLOTS));
  #askedAt = -Infinity;

  leader(key: Key): number | undefined {
    return this.#leaders?.[keySlot(key)];
  }

  /** Whether this caller is to fetch the map. The next refresh is timed from this one, even if it fails. */
  beginRefresh(): boolean {
    const now = performance.now();
    const least = this.isStale ? MIN_REFRESH_MS : REFRESH_MS;
    if (now - this.#askedAt < Math.max(least, MS_PER_RANGE * this.#ranges)) return false;
    this.#askedAt = now;
    this.isStale = false;
    return true;
  }

  adopt(ranges: SlotRange[], numberOf: (host: string) => number): void {
    const leaders = new Uint16Array(SLOTS);
    for (const [first, last, [host, port]] of ranges) {
      leaders.fill(numberOf(host.includes(":") ? `[${host}]:${port}` : `${host}:${port}`), first, last + 1);
    }
    const isLarge = new Set(leaders).size > MAX_ROUTED_NODES;
    this.#leaders = isLarge ? leaders.map((_, slot) => leaders[this.#homes[slot % HOMES]]) : leaders;
    this.#ranges = ranges.length;
  }
}
