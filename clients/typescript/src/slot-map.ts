// Which node leads each slot, as CLUSTER SLOTS last said. A stale map costs only a network hop.

import keySlot from "cluster-key-slot";

import type { Key } from "./transaction.js";

const REFRESH_MS = 10_000;
/** After a failure, the map is fetched again this soon. */
const MIN_REFRESH_MS = 250;

/** One range of slots in the reply to CLUSTER SLOTS: its first and last, its leader, and its replicas. */
export type SlotRange = [number, number, ...[string, number][]];

/** One map for all the callers of a client. It knows nodes by their numbers. */
export class SlotMap {
  isStale = false;
  #leaders: Uint16Array | undefined;
  #askedAt = -Infinity;

  leader(key: Key): number | undefined {
    return this.#leaders?.[keySlot(key)];
  }

  /** Whether this caller is to fetch the map. The next refresh is timed from this one, even if it fails. */
  beginRefresh(): boolean {
    const now = performance.now();
    if (now - this.#askedAt < (this.isStale ? MIN_REFRESH_MS : REFRESH_MS)) return false;
    this.#askedAt = now;
    this.isStale = false;
    return true;
  }

  adopt(ranges: SlotRange[], numberOf: (host: string) => number): void {
    this.#leaders ??= new Uint16Array(16_384);
    for (const [first, last, [host, port]] of ranges) {
      this.#leaders.fill(numberOf(host.includes(":") ? `[${host}]:${port}` : `${host}:${port}`), first, last + 1);
    }
  }
}
