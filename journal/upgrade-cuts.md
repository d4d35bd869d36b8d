# Upgrade steps that check the whole fleet, and can be cut anywhere

**Problem.** Trials of 0.3.0 as an operator found that `upgrade switch` passed while a far gateway lacked the new agent, which was then denied.
A power cut in `finish`, a closed terminal in `switch` and a read-only data folder each left a gateway with no agent, and a second try could exit 0.

## Knowing that the fleet is ready

| Option | Verdict |
|---|---|
| Check the neighbors | That was the fault: a few dozen of 60,000. |
| List the fleet unless a neighbor has taken the step | About one gateway in as many as it has neighbors would list. But one `--force`, or a gateway that returns late, would open the way for all. |
| A ticket from `upgrade check` | It is one more thing to hand out, and it goes stale. |
| Each step lists both fleets | Chosen. |

At the utility's pace of one gateway in 1.2 s, each gateway answers about two more questions a second, against a budget of 320 datagrams. That is arithmetic, and was not run at 60,000.
A gateway that seems to be behind is asked about again by itself, since many are only restarting. A gateway that is off is known only while a fleet still calls it `silent`.

**What failed.** The first rehearsal with 60 gateways was refused at its very last step. The new fleet was ending, and one survey spent all 20 s of patience on collectors that had just left. A check now gets three tries however long they take.

## Cuts

The old `finish` disabled one agent before the other was allowed to start. Swapping the two would boot both under one id. So a second file, `finished`, holds
`fernmoor-next` back until it is disabled, and each step changes the stage by one file. Folders and systemd's links are synced before the next action. A rollback hands the clients over
in `prerm`, before dpkg replaces the program.

The test kills each step before each request to systemd or the disk, and repeats it. At each of those points it boots every disk that a power cut could leave, with each unsynced name old, new or gone.
It also fails each request in turn. That found three faults in the new code: a failed stop left nobody serving, so did a service that did not start after `finish`, and a repeated rollback did not make up for a failed copy.

A step catches every signal that it can. `SIGKILL` between its stop and its start still left no agent. Only the last of these was built:

| Option | Verdict |
|---|---|
| A start that is meant to fail on a busy port, and leaves systemd retrying | It would put a failure in the log of every upgrade. |
| One transaction, by `Conflicts=` | The two units must run side by side, and `finish` moves data between its stop and its start. |
| The step as a unit that restarts | `systemd-run --wait` needs D-Bus, and without it the operator sees no error. |
| A transient unit that waits for the step's lock, and then does to the agents what a boot would | Chosen. The test above already shows that every boot is sound. |

The real packages went from 0.2.0 to this release and back under systemd 252, in a container, with steps killed at nine points. An agent served within 3 s of each, and the condition kept
`fernmoor-next` from starting while `finished` existed. That was by hand: the tests have stand-ins for systemd.

## The packages

A program that cannot say its version is damaged or foreign, so its package's version decides. Restarts go through `deb-systemd-invoke`, and `finish` waits if `policy-rc.d` forbids them.
A rollback to 0.2.0 does not ask, because that release's `postinst` restarts the service regardless, and nobody would serve. The test installs with dpkg on an overlay of the machine, with a stand-in for `systemctl`.

Three such machines also went from the real 0.2.0 package to this one and back, with real agents, through each refusal and through read-only mounts of the settings and the data.
Upgrading the real 0.3.0 package showed that a new comment in `agent.toml` makes dpkg stop and ask on every gateway, so a test now pins that file.

## Rehearsals

Each had 200 processes on field links and under field load, on a busy machine. None had a wrong answer, a denial or an unanswered request.

| From, and back to | Requests | Worst step's p99 |
|---|---|---|
| 0.3.0, rolling, with a later build in between | 20,506 | 624 ms |
| 0.2.0, side by side, 16 gateways at a time | 41,971 | 725 ms |

The steps that end a fleet are the slow ones, at 13 to 18 s a gateway, since each lists a fleet that is losing members.
