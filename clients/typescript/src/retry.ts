// When a request may be sent again: exponential back-off with jitter, and a retry budget.

const BACKOFF_MIN_MS = 5;
const BACKOFF_MAX_MS = 500;
const TOKENS_MAX = 100;
const TOKENS_PER_SECOND = 10;
const TOKENS_PER_ANSWER = 0.2;

/** Each pause is random, so that callers who failed together do not come back together. */
export function* pausesMs(): Generator<number, never> {
  for (let limit = BACKOFF_MIN_MS; ; limit = Math.min(BACKOFF_MAX_MS, limit * 2)) {
    yield (limit * (1 + Math.random())) / 2;
  }
}

/**
 * A token bucket that limits the resends of all the callers and clients that share it.
 *
 * A resend takes a token, and waits if there is none. A first copy never waits. After a burst of
 * 100, resends that come to nothing are held to 10 a second, plus one for every five final answers.
 */
export class RetryBudget {
  #tokens = TOKENS_MAX;
  #filledAt = performance.now();

  /** Takes a token for one resend, if there is one. */
  withdraw(): boolean {
    const now = performance.now();
    this.#add(((now - this.#filledAt) / 1000) * TOKENS_PER_SECOND);
    this.#filledAt = now;
    if (this.#tokens < 1) return false;
    this.#tokens -= 1;
    return true;
  }

  /**
   * Notes a final answer. A resend that got one has its token back, so when a cluster recovers,
   * each caller that gets through lets another go.
   */
  deposit(wasResent: boolean): void {
    this.#add(TOKENS_PER_ANSWER + Number(wasResent));
  }

  #add(tokens: number): void {
    this.#tokens = Math.min(TOKENS_MAX, this.#tokens + tokens);
  }
}
