// Talks to whichever node answers. A command is sent again only if that is harmless.

import { setTimeout as sleep } from "node:timers/promises";

import { ErrorReply } from "@redis/client";

import { Connection, ConnectionError, isLockedOut } from "./connection.js";
import type { Address, ConnectionOptions } from "./connection.js";
import { NodeSelector } from "./failover.js";
import { ClusterIdentity } from "./identity.js";
import { pausesMs, RetryBudget } from "./retry.js";
import { SlotMap, type SlotRange } from "./slot-map.js";
import { toArgument, toOutcome } from "./transaction.js";
import type { Key, Outcome, Transaction, Value } from "./transaction.js";

const NOT_FINAL = /^(UNAVAILABLE|OVERLOADED|UNKNOWN)\b/;
/** These would change the connection for all its callers, or give one caller another's reply. */
const UNSHAREABLE =
  /^(ASYNC|AUTH|CLIENT|DISCARD|EXEC|HELLO|MULTI|QUIT|RESET|SNAPSHOT|TXID|(UN)?WATCH|[PS]?(UN)?SUBSCRIBE)$/i;
const BLOCKING_POP = /^(B[LR]POP|B[LZ]MPOP|BLMOVE|BRPOPLPUSH|BZPOP(MIN|MAX))$/i;
/** A node that is cut off may not know a new password, so up to this many are asked. */
const MAX_LOGINS = 5;
/** A longer wait for the change feed could make a healthy node look frozen. */
const MAX_BLOCK_MS = 2000;

export interface ClientOptions extends ConnectionOptions {
  /** How long to go on resending a request. The default is 30,000. */
  patienceMs?: number;
  /** Pass one budget to several clients to limit their resends together. */
  retryBudget?: RetryBudget;
  /**
   * Sends each request straight to the leader of its ID or first key. The hosts must be cluster-mode
   * ports, from which the client learns the other nodes.
   */
  routed?: boolean;
}

/**
 * No final answer came in time, so a transaction may or may not have committed. Run the same
 * transaction again, or ask for its outcome. `cause` is the last failure.
 */
export class UnsettledError extends Error {
  override name = "UnsettledError";

  constructor(command: Key, cause: Error) {
    super(`no final answer to ${command}: ${cause.message}`, { cause });
  }
}

/**
 * A client for one cluster, which all of a process's callers share. It connects when it is first
 * used. Calls that are under way together may take effect in either order.
 */
export class Client {
  readonly #hosts: string[] = [];
  readonly #addresses: Address[] = [];
  readonly #numbers = new Map<string, number>();
  readonly #slotMap: SlotMap | undefined;
  readonly #identity: ClusterIdentity | undefined;
  readonly #options: ClientOptions;
  readonly #connections: (Connection | undefined)[] = [];
  /** A wait for the change feed holds up the replies behind it, so each has a connection to itself. These are idle. */
  readonly #feedConnections: Connection[][] = [];
  readonly #selector = new NodeSelector();
  readonly #retryBudget: RetryBudget;
  readonly #calls = new Set<Promise<unknown>>();
  #isClosed = false;

  /** `hosts` are the "HOST:PORT" client addresses of any of the nodes, and are tried in order. */
  constructor(hosts: readonly string[], options: ClientOptions = {}) {
    if (hosts.length === 0) throw new TypeError('hosts needs at least one "HOST:PORT"');
    hosts.forEach((host) => this.#numberOf(host));
    this.#options = options;
    this.#slotMap = options.routed ? new SlotMap() : undefined;
    this.#identity = options.routed || hosts.length > 1 ? new ClusterIdentity() : undefined;
    this.#retryBudget = options.retryBudget ?? new RetryBudget();
  }

  /** The node in use, to which first copies go unless they are routed. */
  get host(): string {
    return this.#hosts[this.#selector.preferred];
  }

  /** Runs a transaction exactly once, however often it has to be sent. An abort is not an error. */
  async run<Read extends Key = string>(transaction: Transaction): Promise<Outcome<Read>> {
    return toOutcome(await this.#call(transaction.command()));
  }

  /** The final outcome of an ID. One that has none yet is fenced, and can then never commit. */
  async outcome<Read extends Key = string>(id: string): Promise<Outcome<Read>> {
    return toOutcome(await this.insist("OUTCOME", id));
  }

  /** The outcome of an ID if it has one. It fences nothing, so after `null` it may yet commit. */
  async peek<Read extends Key = string>(id: string): Promise<Outcome<Read> | null> {
    const reply = await this.insist("PEEK", id);
    return reply === null ? null : toOutcome(reply);
  }

  /** Sends a command that is harmless to repeat, such as a read, until its answer is final. */
  async insist<Reply = unknown>(name: string, ...args: Value[]): Promise<Reply> {
    if (UNSHAREABLE.test(name) || BLOCKING_POP.test(name)) throw new TypeError(`${name} needs a connection of its own`);
    const command = [name, ...args].map(toArgument);
    const wait = placeOfWait(command);
    if (wait > 0) command[wait] = `${Math.min(Number(`${command[wait]}`) || Infinity, MAX_BLOCK_MS)}`;
    return (await this.#call(command)) as Reply;
  }

  /** Takes no further calls, waits for those that are under way, and closes the connections. */
  async close(): Promise<void> {
    this.#isClosed = true;
    await Promise.allSettled(this.#calls);
    for (const connection of [...this.#connections, ...this.#feedConnections.flat()]) {
      connection?.close("the client was closed");
    }
  }

  async #call(command: Key[]): Promise<unknown> {
    if (this.#isClosed) throw new Error("the client is closed");
    const call = this.#sendUntilFinal(command);
    this.#calls.add(call);
    try {
      return await call;
    } finally {
      this.#calls.delete(call);
    }
  }

  async #sendUntilFinal(command: Key[]): Promise<unknown> {
    const deadline = performance.now() + (this.#options.patienceMs ?? 30_000);
    const backoff = pausesMs();
    let firstFailedAt: number | undefined;
    const leader = command.length > 1 ? this.#slotMap?.leader(command[1]) : undefined;
    let node = this.#selector.first(leader);
    let [mayHaveRun, hasToken, refusedLogins] = [false, false, 0];
    const isWait = placeOfWait(command) > 0;
    for (;;) {
      const connection = isWait ? this.#openOrKeep(node, this.#feedConnections[node].pop()) : this.#connectionTo(node);
      try {
        const sent = connection.send(command);
        const reply = await (isWait ? sent.finally(() => this.#feedConnections[node].push(connection)) : sent);
        this.#selector.noteServed(node, firstFailedAt);
        this.#retryBudget.deposit(hasToken);
        this.#refreshSlotMap(node);
        return reply;
      } catch (thrown) {
        const error = thrown as Error;
        const isLogin = isLockedOut(error) && connection.isClosed;
        const isUnreachable = error instanceof ConnectionError;
        if (isNotFinal(error) || isUnreachable) {
          mayHaveRun = true;
        } else if (!isLogin || ++refusedLogins >= Math.min(MAX_LOGINS, this.#hosts.length)) {
          if (mayHaveRun && concernsOneCopy(error)) throw new UnsettledError(command[0], error);
          this.#retryBudget.deposit(hasToken);
          throw error;
        }
        firstFailedAt ??= performance.now();
        if (this.#slotMap) this.#slotMap.isStale = true;
        if (isUnreachable) this.#selector.noteUnreachable(node);
        node = this.#selector.after(node);
        // A move from a failed node to a working one adds no load, so it need not queue for a token.
        hasToken = !isLogin && (!isUnreachable || this.#selector.hasJustFailed(node));
        if (!isLogin && !(await this.#waitToResend(backoff, deadline, hasToken))) {
          throw new UnsettledError(command[0], error);
        }
      }
    }
  }

  /** Asks the node that has just answered, which is the likeliest to be alive. No caller waits for it. */
  #refreshSlotMap(node: number): void {
    const slotMap = this.#slotMap;
    if (!slotMap?.beginRefresh()) return;
    this.#connectionTo(node)
      .send(["CLUSTER", "SLOTS"])
      .then((ranges) => slotMap.adopt(ranges as SlotRange[], (host) => this.#numberOf(host)))
      .catch(() => {});
  }

  /** The number of a node, which is added if it is new. */
  #numberOf(host: string): number {
    if (!this.#numbers.has(host)) {
      this.#addresses.push(parseAddress(host));
      this.#hosts.push(host);
      this.#feedConnections.push([]);
      this.#numbers.set(host, this.#selector.add());
    }
    return this.#numbers.get(host)!;
  }

  /** Backs off until the budget allows a resend. Says whether that was before the deadline. */
  async #waitToResend(backoff: Iterator<number, never>, deadline: number, needsToken: boolean): Promise<boolean> {
    do {
      const pause = backoff.next().value;
      if (performance.now() + pause > deadline) return false;
      await sleep(pause);
    } while (needsToken && !this.#retryBudget.withdraw());
    return true;
  }

  #connectionTo(node: number): Connection {
    return (this.#connections[node] = this.#openOrKeep(node, this.#connections[node]));
  }

  #openOrKeep(node: number, known: Connection | undefined): Connection {
    return known && !known.isClosed ? known : new Connection(this.#addresses[node], this.#options, this.#identity);
  }
}

/** The place of the number of milliseconds for which a command waits for the change feed, or -1. */
function placeOfWait(command: Key[]): number {
  if (!/^CHANGES$/i.test(`${command[0]}`)) return -1;
  return command.findIndex((word, at) => /^\d+$/.test(`${word}`) && /^BLOCK$/i.test(`${command[at - 1]}`));
}

function isNotFinal(error: Error): boolean {
  return error instanceof ErrorReply && NOT_FINAL.test(error.message);
}

/** Whether a refusal says nothing of a copy that went out before, which may yet commit. */
function concernsOneCopy(error: Error): boolean {
  return isLockedOut(error) || /^(NOSCRIPT|ERR script|ERR Error compiling script|ERR every master)/.test(error.message);
}

function parseAddress(address: string): Address {
  const [, host, port] = /^\[?(.+?)\]?:(\d{1,5})$/.exec(address) ?? [];
  if (!host) throw new TypeError(`"${address}" is not a "HOST:PORT"`);
  return { host, port: Number(port) };
}
