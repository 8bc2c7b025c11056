// Keeps a client with one cluster, though another may come to answer at one of its addresses.

/** The cluster is that of the first node to answer. */
export class ClusterIdentity {
  #id: string | undefined;

  /** Throws unless this reply to INFO is from a member. */
  check(info: string): void {
    const id = /^cluster_id:(\w+)/m.exec(info)?.[1];
    if (!id) throw new Error("the node is in no cluster");
    if (id !== (this.#id ??= id)) throw new Error("another cluster, or a copy of this one, answers there");
  }
}
