# Links that keep going silent

## The problem

[The grid](grid.md) trusted a link again after one answer. A link that loses 30% of its packets answers often, so frames kept going back to it, and waited there while TCP resent.
Among three nodes with one such link, 14 of 226, 27 of 244 and 6 of 275 probes were refused after the first 5 s, and `status` named no link. The last release refused none. A link that is down for 1.5 s and up for 0.3 s did the same, less often.

## The design

- A *lapse* is a silence during which the peer was heard through others, for 50 ms and for half the time that the link was in doubt. So a paused or isolated node's links do not lapse.
- One lapse costs nothing. Another that begins within 3 s puts the link on probation, for a second for each lapse and at most 5 s. It is then reported as dead but stays open, and each probe that takes over 0.1 s more than usual is a further lapse.
- A lapse of 3 s or more counts only if it began within 1 s, since a link that was cut and repaired must be in use again within 3 s.
- Each packet says whether its sender has the link on probation, and both ends move their queues to other ways.
- Probation ends when no other way reaches the peer.

## Numbers

These are probes that were refused, from 5 to 15 s after the fault began. Each is one run of three processes on a busy machine.

| | 30% lost | 20% lost | blinking |
|---|--:|--:|--:|
| each end judges for itself, and keeps its queue | 3 of 308 | 0 of 570 | 0 of 651 |
| both ends leave, with their queues | 0 of 561, 0 of 565, 0 of 486, 0 of 529, 2 of 431 | 0 of 560 | 0 of 649, 0 of 636 |

With the first, one end left the link after 3 s and the other went on returning to it for 13 s. Stalls lengthen a link's timeout, so that later ones are not doubted. The flag and the moving of queues were not measured apart.

## Limits

- For the same reason, probation can take a few seconds to begin. Four of those eight runs refused 1 to 8 probes in the first 5 s, and one refused its last after 7.4 s. The next thing to try is to doubt a link that has lately lapsed after 0.1 s, whatever its timeout.
- Probes are half a second apart, so short and rare stalls can pass between them. The link is then tried again.
