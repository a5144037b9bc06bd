# Holding the fault scenarios to the promised times

CI shares its machine, so its scenarios allow a calm p99 of 60 s, and wait 180 s for any one gateway to go on. That hid
[a stall of 38 s](bug-silent-controller.md). [The strict run](../docs/changing/testing.md#the-strict-run) plays the same scenarios one at a time, and asks for 2 s and 10 s.

**A standstill is worked out from the history**, for every tenth of a second of the run. Timing one wait after each fault would miss a stall that comes when
a node is readmitted, or when the fault heals. The wait includes the clients' own pace, so a healthy cluster shows about 0.8 s. A producer that tries a paused gateway adds its timeout of 3 s.

**Kafka's own start is left out** after two or more brokers were killed, because [none serves until all three have answered](../docs/operating/kafka.md#when-something-breaks).
It is printed in each report, and took 11 to 23 s on a busy machine.

**So is the overload** in `overload`, since any request may then be refused. Counted in, it gave 27 s, on a core that the workers shared with other programs.

**It needs an idle machine.** With ten times as many runnable threads as cores, a cluster without any fault refused input, and most scenarios missed both limits.

## The closest margins

With four or five times as many runnable threads as cores, calm p99 was 0.4 to 1.8 s. These faults came nearest to 10 s:

| fault | standstill | why |
|---|---|---|
| The leading coordinator loses every worker | 9.1 s | It waits 6 s before it believes that most workers are dead. The standby takes over 1.5 s after it has evicted them. |
| A broker accepts no connections, or never answers | 6 to 9.2 s | Its guard takes nearly 5 s to be sure. If it was the active controller, up to 2 s more pass. |
| A broker is killed or paused | 5.6 to 8.5 s, and once 10.3 s | Kafka elects a controller, and then waits 2 s for the broker's heartbeats. In that one run of `two-at-once-3` the election alone took 5 s. |

## The scenarios that came with it

`drawn-links` does drop packets in each of its five cuts. But one cut treats all its links alike, and never touches a coordinator or a broker. So `mixed-links` draws
a direction for each link, among all nodes. Its first draw met the stall above.

On a build from before the fixes for [one wrong clock](bug-one-clock.md) and for foreign folders, `wrong-clock` finds version times that are wrong by a day, and `reused-folder` a coordinator that does not refuse.
No scenario moves a broker's clock or a steady clock. The library that shifts clocks does not shift the kernel's timeouts, so that would test the library.
