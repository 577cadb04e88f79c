# Farms: a name for each daemon, and who has it

**The problem.** An account had one set of slots and one work stream. Three daemons on one account each
heard every offer and proved every job, and the first to stop announced zero slots for all three.
The market now keeps machines under an account. This entry is about everything around that. The options
were compared by argument and by tests, and none by measurement.

**The default name** must differ between live daemons, and be the same after a restart.

| option | fails when |
|---|---|
| random at each start | a daemon restarts: its leases expire, and its record is lost |
| random, kept in a file | the folder is copied to other hosts, or shared by daemons, or read-only as under the systemd unit |
| the host's name | two daemons run on one host |
| **the host's name, a hash of its machine id, and the lowest number that is not locked** | hosts are exact clones. Fencing then moves one daemon to another number |

The lock is `flock` on a file in `/dev/shm`, which the kernel releases on a crash. The lowest free number
is wrong if daemon 1 was stopped and daemon 2 then crashes, so a name that has leases comes first.

**Two daemons with one name.** They may use different coordinators, so only the log sees both.

- *Refuse the newer.* It cannot be told from a restart without a timeout, during which leases run out.
- *Compare announcement serials.* Two that start together sign the same bytes, and both are answered.
- **Fence the older,** as Kafka does with static members. Each process draws an `instance`. When that changes,
  gateways end the other process's stream, and its next welcome shows why. So no new kind of notice
  reaches older clients. The daemon asks two coordinators before it stops. The cost is one announcement for each restart.

**Topping up.** Daemons that read one shortfall each staked it, since an order that met a nonce conflict was signed
again under the next nonce. The order now has the nonce that was read with the stake. A crashed machine cannot make up its own
slash, so a named daemon with a stake target reads the account every 10 s. Telling every machine of every slash
would cost N² reads when N machines fail together.

**`max_at_risk` is for each daemon,** from a tally for each machine. With the account's tally, each daemon would count
the losses of all and the earnings of one, and a large farm would stop by degrees. One limit for the account cannot
be exact outside the market, because offers to two machines are claimed at the same time.

**The gateway's limits** cannot follow the number of names, which are free. They follow what costs something.

| limit | for one machine | for a farm |
|---|---|---|
| work streams | 4 | 4 for each name, and 2,048 names unless the market knows the name |
| regular connections | 8 | 8 for each minimum stake, as if it were divided, or 2 for each machine with a bond |
| uncommitted uploads | 256 MiB | one more proof for each further machine with a bond |

**A drain** is an announcement of no slots under an instance that no daemon draws. The daemon is fenced as by a rival, sees that instance, and ends with 0. So the market has no new rule.

**New machines waited for minutes,** [until later](new-machines.md). We tried giving a new machine a job for which a sibling with no misses was chosen, for up to 256 names ahead of their turns.
In 30 s, 39 of 39 had a job, where 2 had (2 slots each) or none (8 slots), and the attacks on names still did not pay. It sought them among the machines with no score.
New names have since come to inherit a score, and with 2 slots it then found only 2, so it needs another index.

**In scenarios** a fault's `share` is of provers, so it cuts off whole farms.

## A farm's rules in full

As of release 0.4.0. [The guide](../docs/guides/prover.md#many-machines-one-stake) has the outline.

- **Names.** Without `--machine`, a daemon takes its host's name and the lowest number that is free there,
  as in `oak-3fa9c2-1`. After a crash it takes the name that it noted in its home, or else one whose leases nobody works on, but none with a lease in a proof system that it does not run. Choose the names yourself if
  daemons on one host differ in speed, or if a restart changes the host's name, as it does for some containers.
- **A new machine waits for its first job.** An account's new machines are [measured one after another](../docs/scheduler.md), which can take minutes. `prover status` says how long.
- **`coppice prover drain NAME`,** from anywhere, has that machine finish its jobs and exit with 0. A daemon of 0.3.0 takes it for a rival, as below.
- **Metrics.** `coppice_prover_busy_slots` is the slots in use. Divide the rate of `coppice_prover_busy_seconds_total`, or of `coppice_prover_earned_total`, by that of `coppice_prover_slot_seconds_total`.
- **One name, one daemon.** A second daemon with a chosen name is refused on the same host. On another
  host it takes the name over, and the first finishes its jobs and exits with `machine_in_use`. With a default
  name, the first takes another and goes on.
- **Stake** covers the bonds of all machines, so stake for all their slots. Daemons that hold the owner's
  key may each be given the same `stake`: one of them makes up a shortfall, whichever machine was slashed.
- **`max_at_risk` is for each daemon.** The farm risks the sum.
- **Misses are shared.** A new name starts with the farm's worst record, and no machine counts as more
  reliable than the farm. So stop a machine that keeps failing.
- An account has up to 1,024 machines. Beyond that a new name replaces one that is stopped or paused.
  Once the stake has been withdrawn, all but the first are forgotten. A daemon that is still running announces itself again when the stake is back.

Revoking a hot key stops every machine that it announced, and works however full the coordinators' disks are.
