# Retry budgets

**Conclusion.** The project's clients back off with jitter, and take each resend from a shared token bucket.
A token is given back when its resend is answered, so only resends that come to nothing are limited.

**The problem.** The Rust and Python clients resent until a reply was final, with a pause that doubled to 500 ms. That slows one caller, but a process with many callers still resent in proportion to their number, for as long as the cluster refused them.
The Rust client had two more faults, found by reading it. Its pauses had no jitter, and it closed its connection after every `OVERLOADED`, so on a secure cluster each refusal cost a TLS handshake and a password hash.

These options were argued, and only the last was built.

| option | why not, or why |
|---|---|
| A limit on tries for each request | It multiplies load by a constant, and fails requests during an ordinary election. |
| A token bucket that fails a request when it is empty, as gRPC's does | A caller would get `Unsettled` early, and most would wrap the client in a loop of their own. |
| A token bucket for which a request waits | It keeps the clients' promise to resend until patience ends. But after a failover with 500 waiting threads and no new calls, 10 tokens a second would take 40 seconds to serve them. |
| The same, with the token given back when a resend is answered | **Chosen.** Only resends that come to nothing use up the budget, and each caller that gets through lets the next one go. |

The bucket holds 100 tokens, and gains 10 a second and a fifth of one for each final answer. These are round figures and were not tuned.
In the Python test, 200 threads that have been refused for a second are all served half a second later.

A Rust client belongs to one thread, so its budget limits nothing much unless it is shared. One budget for the whole process would need no setup, but would tie together the clients of different clusters, so sharing is explicit.
The load generator has no budget, because its job is to be a bad client.
