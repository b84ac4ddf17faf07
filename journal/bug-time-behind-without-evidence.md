# The time stays behind when the nodes cannot know better

**Open, and no rule on the nodes' inputs can fix it.** **Found by** reading the promises (L14), and by the independent test of the fix for split anchors.

In each row the nodes read the same clocks and get the same messages in two runs. A forward step cannot be undone, because timestamps never fall. So they take the choice that an operator or NTP can repair.

| The time stays behind | The run that looks the same | If the nodes followed it |
| --- | --- | --- |
| Most machines are paused for 600 s, which their boot clocks do not count, and NTP then corrects their wall clocks. Or the cluster starts with slow clocks that are corrected later. | Nothing is paused, and NTP wrongly steps every clock by 600 s. | Every id of the true time expires for 9 minutes, and after a step of a year for a year. |
| 30% of the stake is down, 40% reboots with slow clocks, and 30% has the right time. The log waits for the correction or for the others. | The rebooted clocks are right, the silent 30% is honest but cut off, and the other 30% and a sequencer lie. | Under a third of the stake could set any time. |

**Options, rejected by argument.**

- The ids of clients as evidence. In the second run of the first row a backend shares the wrong time server, and sends the same ids.
- Slewing at any distance. It needs 17 hours for 600 s, and turns an uncorrected wrong step into expired ids.
- Stamping blocks with the slow verifiers' time. That was built, and dated payments 20 s early: see [bug-split-anchors-stop-log.md](bug-split-anchors-stop-log.md).

Neither state gives a wrong answer. Ids of the cluster's time and keyed payments pay in the first, and the status names `accept-clock`.

**Tests**, expected to fail, in `crates/clock/tests/cluster.rs`: `long_pause_of_every_machine_needs_no_operator` and `verifiers_that_reboot_with_slow_clocks_while_others_are_down_vote_with_the_true_time`.
`long_pause_of_one_verifier_and_two_slow_reboots_heal_once_the_clocks_are_corrected` shows the recovery.
