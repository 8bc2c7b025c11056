# A packet rate that follows the network

**Conclusion.** Unless `--packet-rate` is given, each worker raises the rate from 7,000 towards 40,000 by 500 in each 100 ms, and cuts it by a quarter when its round trips are late or it is over 60% busy. **The gain has not been measured on real machines.**

**The problem.** On 39 simulated nodes at 1,500 trades a second each, the median trade took 14.7 ms at a fixed 7,000 and 6.7 ms at 40,000, for three times the packets. But a tunnel carries only about 30,000 packets a second, so no fixed rate suits both.

| option | why not |
|---|---|
| A fixed 40,000, with the [congestion window](congestion-window.md) behind it | A tunnel would refuse requests that it could have carried in fewer packets. |
| TCP's retransmissions | They come only when a queue has overflowed. |
| TCP's smoothed round trip | It includes delayed acknowledgements, which follow the pacing itself. |
| **The queueing that round trips already show** | Chosen. It needs eight peers, but with fewer a link waits about a millisecond at most. |

The others were rejected on paper. A busy worker keeps the least rate, because a packet costs it processor time too, so the highest throughput should not change.
On a network that is the limit, the rate probes that limit every second or two, which may add a few milliseconds to the p99. Compare with `--packet-rate 7000` there. The simulator's metered network still uses a fixed rate.
