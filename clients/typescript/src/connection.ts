// One node-redis connection, which all callers share. It never reconnects.
// Each command must be harmless to repeat, since one whose reply has binary names is sent twice.

import type { ConnectionOptions as TlsOptions } from "node:tls";

import { createClient, ErrorReply } from "@redis/client";

import type { ClusterIdentity } from "./identity.js";
import { decode, decodeFlatMap, FLAT_FORMS, FORMS, mayHaveLostNames } from "./replies.js";
import type { Key } from "./transaction.js";

export interface ConnectionOptions {
  username?: string;
  password?: string;
  /** Turns TLS on. Pass `{}`, or Node's own options such as `ca`, `cert` and `key`. */
  tls?: Omit<TlsOptions, "host" | "port">;
  /** How long a node has to accept a connection and a login. The default is 2,000. */
  connectTimeoutMs?: number;
  /**
   * How long a node may be silent while it owes a reply, before its callers move to another.
   * A node that is running answers within 3 seconds. The default is 5,000.
   */
  replyTimeoutMs?: number;
}

export interface Address {
  host: string;
  port: number;
}

/** A node could not be reached, or its connection ended. A request may have taken effect. */
export class ConnectionError extends Error {
  override name = "ConnectionError";
}

export function isLockedOut(error: unknown): boolean {
  return error instanceof ErrorReply && /^(NOAUTH|WRONGPASS|NOPERM)\b/.test(error.message);
}

export class Connection {
  readonly #redis;
  readonly #address: Address;
  readonly #replyTimeoutMs: number;
  readonly #ready: Promise<void>;
  /** Runs out when the node has been silent for too long. One timer serves all the requests. */
  #timer: NodeJS.Timeout;
  #unanswered = 0;
  /** Why the connection ended, once it has. */
  #failure: Error | undefined;

  constructor(address: Address, options: ConnectionOptions, identity: ClusterIdentity | undefined) {
    const { username, password, tls, connectTimeoutMs = 2000, replyTimeoutMs = 5000 } = options;
    const socket = { ...address, connectTimeout: connectTimeoutMs, reconnectStrategy: false as const };
    this.#redis = createClient({
      socket: tls ? { ...tls, ...socket, tls: true } : socket,
      username,
      password,
      maintNotifications: "disabled",
      // A limit for each command would count its time behind the other callers' commands.
      commandOptions: { timeout: undefined, typeMapping: FORMS },
    });
    this.#redis.on("error", (error) => this.close(error));
    this.#address = address;
    this.#replyTimeoutMs = replyTimeoutMs;
    this.#timer = this.#startTimer(connectTimeoutMs);
    this.#ready = this.#connect(identity).catch((error) => this.close(error));
  }

  get isClosed(): boolean {
    return this.#failure !== undefined;
  }

  /** Rejects with the node's `ErrorReply`, or with a `ConnectionError`. */
  async send(command: readonly Key[]): Promise<unknown> {
    const reply = await this.#exchange(command);
    if (!mayHaveLostNames(reply)) return decode(reply);
    // The first copy has had its effect, so no refusal of the second may pass for a final one.
    const flat = await this.#exchange(command, { typeMapping: FLAT_FORMS }).catch((cause: Error) => {
      throw cause instanceof ErrorReply ? new ErrorReply(`UNKNOWN on reading the reply again: ${cause.message}`) : cause;
    });
    return reply instanceof Map && Array.isArray(flat) ? decodeFlatMap(flat) : decode(flat);
  }

  async #exchange(command: readonly Key[], options?: { typeMapping: typeof FLAT_FORMS }): Promise<unknown> {
    await this.#ready;
    if (this.#failure) throw this.#failure;
    if (this.#unanswered++ === 0) this.#timer = this.#startTimer(this.#replyTimeoutMs);
    try {
      return await this.#redis.sendCommand(command, options);
    } catch (error) {
      if (error instanceof ErrorReply) throw error;
      this.close(error);
      throw this.#failure;
    } finally {
      if (--this.#unanswered === 0) clearTimeout(this.#timer);
      else if (!this.#failure) this.#timer.refresh();
    }
  }

  /** Fails every request that is unanswered. */
  close(cause: unknown): void {
    if (this.#failure) return;
    const { host, port } = this.#address;
    const message = `${host}:${port}: ${cause instanceof Error ? cause.message : cause}`;
    this.#failure = isLockedOut(cause) ? (cause as Error) : new ConnectionError(message, { cause });
    clearTimeout(this.#timer);
    this.#redis.destroy();
  }

  async #connect(identity: ClusterIdentity | undefined): Promise<void> {
    await this.#redis.connect();
    if (identity) identity.check(String(await this.#redis.sendCommand(["INFO", "server"])));
    // Each caller waits for its own reply, so none needs the node to keep it in order with others.
    await this.#redis.sendCommand(["CLIENT", "UNORDERED", "ON"]);
    clearTimeout(this.#timer);
  }

  #startTimer(ms: number): NodeJS.Timeout {
    return setTimeout(() => this.close(new Error(`no reply in ${ms} ms`)), ms);
  }
}
