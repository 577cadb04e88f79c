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

**New machines wait for minutes, and that is open.** We tried giving a new machine a job for which a sibling with no misses was chosen, for up to 256 names ahead of their turns.
In 30 s, 39 of 39 had a job, where 2 had (2 slots each) or none (8 slots), and the attacks on names still did not pay. It sought them among the machines with no score.
New names have since come to inherit a score, and with 2 slots it then found only 2, so it needs another index.

**In scenarios** a fault's `share` is of provers, so it cuts off whole farms.
