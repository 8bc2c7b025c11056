import assert from "node:assert/strict";
import { test } from "node:test";

import { SlotMap, type SlotRange } from "../src/slot-map.js";

test("among many nodes a client keeps to a few, and leaves one that leads nothing", () => {
  const map = new SlotMap();
  const used = (nodes: number, weak?: number) => {
    const range = (nth: number): SlotRange => [nth * 32, nth * 32 + 31, ["db", nth % nodes === weak ? nodes : nth % nodes]];
    map.adopt(Array.from({ length: 512 }, (_, nth) => range(nth)), (host) => Number(host.split(":")[1]));
    return new Set(Array.from({ length: 5000 }, (_, nth) => map.leader(`key${nth}`)));
  };
  assert.equal(used(48).size, 48);
  const homes = used(100);
  assert.ok(homes.size <= 4);
  assert.deepEqual(used(100), homes);
  const [weak] = homes;
  homes.delete(weak);
  assert.deepEqual(used(100, weak), homes.add(100));
});
