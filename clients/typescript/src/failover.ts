// Which node a request goes to.

/** A node that has failed to answer is skipped for this long, unless all the others have too. */
const SKIP_MS = 5000;

/**
 * Chooses among nodes by their numbers, for all the callers of a client.
 *
 * First copies go to the preferred node. A request that is refused there tries the others by
 * itself, since the fault usually lies with one of its shards. The preferred node changes only on
 * evidence against that node: it did not answer, or it serves nobody while another node does.
 */
export class NodeSelector {
  preferred = 0;
  readonly #servedAt: number[] = [];
  readonly #skipUntil: number[] = [];

  /** Adds a node, and returns its number. */
  add(): number {
    this.#servedAt.push(-Infinity);
    return this.#skipUntil.push(-Infinity) - 1;
  }

  hasJustFailed(node: number): boolean {
    return this.#skipUntil[node] > performance.now();
  }

  /** The node for a first copy: its slot's leader, unless that is unknown or has just failed. */
  first(leader: number | undefined): number {
    return leader === undefined || this.hasJustFailed(leader) ? this.preferred : leader;
  }

  /** The node to try when this one has failed a request. */
  after(node: number): number {
    const others = this.#skipUntil.map((_, step, all) => (node + 1 + step) % all.length);
    return others.find((other) => this.#skipUntil[other] <= performance.now()) ?? others[0];
  }

  noteUnreachable(node: number): void {
    this.#skipUntil[node] = performance.now() + SKIP_MS;
    if (node === this.preferred) this.preferred = this.after(node);
  }

  /** Notes a success. `firstFailedAt` is when the request first failed, if it ever did. */
  noteServed(node: number, firstFailedAt: number | undefined): void {
    this.#servedAt[node] = performance.now();
    if (firstFailedAt !== undefined && this.#servedAt[this.preferred] < firstFailedAt) {
      this.preferred = node;
    }
  }
}
