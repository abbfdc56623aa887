# When a task may reserve

Notice and follow make an abort cheaper and rarer, but a task can still lose again and again: on `fleet` at high sharing,
stretch p99 was 4.7 for medium tasks and 4.0 for long ones, and `sweep`'s long task lost 97 times and never landed.
A reservation ends that by making others wait. The question is who pays.

**Chosen:** a task holds what *this* attempt has read. In its second attempt the hold is tentative: a younger writer waits
for at most half as long as its own task has been going. From the third it is firm.

Commit b3693f5 has the policies that lost, as `mews bench --reserve-from N [--reserve-ahead]`; 5532bef removes them.

## On a cluster

`fleet` at high sharing: 120 agents at speedup 4 for 28 minutes, one trace, on which the ideal store loses 37.2%. Three runs
shared each 8-core machine and its three nodes. The second machine's reads took twice as long, so compare within a machine.

| Machine | Policy | All agents' lost time | Stretch p99: short | medium | long | Commit p99 |
|---|---|---|---|---|---|---|
| 1 | **tentative, then firm** | 20.8% | 2.64 | 2.67 | 2.55 | 4.3 s |
| 1 | firm from attempt 2 | 20.9% | 2.96 | 2.38 | 1.96 | 7.9 s |
| 1 | firm from attempt 3 | 21.8% | 3.05 | 2.93 | 2.82 | 0.7 s |
| 2 | **tentative, then firm** | 22.9% | 2.79 | 2.77 | 2.58 | 4.6 s |
| 2 | firm from 2, and ahead: also what earlier attempts read | 26.3% | 3.66 | 3.25 | 1.99 | 17.3 s |
| 2 | no reservations | 23.9% | 3.21 | 4.69 | 4.00 | 0.1 s |

The first two are level on lost time. The first keeps its worst class furthest from 3, and the model below shows the second
failing on other workloads. Commit times include the wait, shortened by the speedup: where more than 1% of commits wait,
commit p99 measures reservations and not the cluster.

`sweep`, with 72 short agents, five runs on one overloaded machine (latency alone cost about a tenth of the time):

| Policy | Long tasks landed | Their worst stretch | Short tasks' lost time | Their stretch p99, and worst |
|---|---|---|---|---|
| **tentative, then firm** | 6 | 1.41 | 24.5% | 2.52, 31 |
| firm from 2 | 6 | 1.19 | 24.6% | 2.70, 31 |
| firm from 2, and ahead | 6 | 1.57 | 25.5% | 2.55, 44 |
| no reservations | 0 | 7.47 and unfinished | 12.3% | 2.01, 3.9 |

## In a model

A throwaway simulator with no latency chose what to run: 400 agents for two hours, with notice and follow. So as not to fit
to `fleet`, it also played teams that write a common pool of files, with reads either *spread* through the thinking or
*early*, in its first tenth. Each cell is lost time, and the worst class's stretch p99.

| Policy | `fleet` low | `fleet` high | spread | early, lighter | early | `sweep`'s long task |
|---|---|---|---|---|---|---|
| the ideal store | 5.3%, 4.0 | 38.2%, 10 | 50.7%, 10 | 47.6%, 10 | 50.7%, 10 | starves |
| no reservations | 2.0%, 2.6 | 21.1%, 5.9 | 21.1%, 7.0 | | 29.8%, 8.1 | starves |
| **tentative, then firm** | 1.9%, 2.2 | 18.7%, 2.8 | 17.5%, 2.8 | 18.6%, 2.7 | 25.0%, 9.3 | 1.2 |
| firm from 1 | 1.4%, 1.7 | 18.4%, 4.0 | 16.4%, 11 | | 28.0%, 18 | 1.0 |
| firm from 2 | 1.7%, 1.9 | 18.8%, 2.8 | 15.7%, 3.9 | 18.5%, 8.3 | 24.7%, 13 | 1.1 |
| firm from 3 | 1.9%, 2.1 | 19.4%, 2.9 | 17.7%, 2.8 | 17.8%, 2.7 | 24.4%, 9.9 | 1.2 |
| from 2, and ahead | 1.9%, 1.9 | 22.4%, 4.6 | 21.3%, 9.9 | | 28.1%, 17 | 1.1 |
| once 2 minutes are lost | 1.8%, 1.9 | 19.0%, 3.3 | 15.9%, 2.8 | | 24.2%, 12 | 1.2 |
| from 2, causing no more waiting than its own age | 1.7%, 1.9 | 18.5%, 2.8 | 16.1%, 4.1 | | 25.6%, 12 | starves |
| from 2, always tentative (for the writer's whole age) | 1.9%, 2.1 | 19.7%, 4.7 | 20.5%, 7.4 | | 30.7%, 8.0 | starves |
| from 1, each writer waiting half the *holder's* age | 1.4%, 1.8 | 16.9%, 2.9 | 14.0%, 4.8 | | 27.7%, 11 | 3.7 |

The last row loses least on `fleet`. It was passed over because it misses on `sweep`, and makes writers wait for tasks that have
never lost. Where many long tasks read early what many others write, no policy keeps every class under 3.

## Wrong guesses

- Holding ahead looked like more protection. Under follow it is none, since what is read late is read fresh anyway. It only
  doubles the waiting, and at high sharing loses more time than having no reservations.
- Bounding the harm by what the holder has invested looked fair. But a task that has not been let run has invested little, so
  just the task that needs help starves.
- Reservations were expected to save time. They save one or two points of it; what they buy is the tail.

## What it costs

A short task that meets a long firm holder waits out that whole attempt: its stretch was up to 31. Reservations also do almost
nothing without notice and follow (36.4% against 36.6%). A new one goes to the hub at once, not with the next batch, because
until then a writer can still doom the holder; that was reasoned, and not measured apart.
