# Drills break real processes from user space

**Problem.** A drill has to slow and cut the network between any two of up to 20,000 provers and
seven coordinators, roll a running node's disk back, and leave no process behind. It has no root,
a process gets 20,000 open files, and the machine has 32,768 process ids.

All figures are from release builds on a 32-core machine that was busy. Its load average is given.

## The network

- *`tc netem` and `iptables`* give real packet loss, but need root.
- *A proxy for each link, in the parent.* To cut one prover off, the proxy has to know who dialled,
  so each needs its own ports: 100,000 listeners for `scale.toml`, and two files for each connection.
  Ruled out by that arithmetic, and not built.
- *Proxies between coordinators, and the same relay in memory for clients.* **Chosen.** Five
  coordinators need 20 proxies. A client hands the SDK a dialer, which costs no port and no file.
  Both move bytes and nothing else, so TLS passes through.

A cut delivers nothing, not even a close, and lets its bytes through when it heals. A reset would
tell the client at once what it ought to find out for itself. A prover that vanishes abandons its
connections in the same way. Loss is only a delay, so the sender's window never shrinks as TCP's
would: a lossy drill is kinder to large uploads than a lossy network is.

## Processes

A prover's process has one thread, and a second while it hashes. In `storm.toml` the 600 of them
averaged 1.5 threads and 1.3 MB (proportional set size), and the parent held 806 files.

A child could exit when its standard input closes, but a frozen one never would. So it asks the
kernel for SIGKILL on its parent's death. Only Linux offers that; elsewhere a drill that is itself
killed leaves its coordinators running. Ports come from below the ephemeral range, because a port
that the kernel picked may go to some outgoing connection while its node is dead.

## Rollback

The target of `rollback` is known only when the fault starts, so a minute earlier every node's disk
is copied, one at a time. Only a frozen node gives a copy that its disk really held. Freezing it for
the whole copy would have taken 199 to 363 ms, which is more than losing a follower may cost.
Copying first, and freezing only to pick up what changed meanwhile, took 33 to 79 ms (five nodes,
`COPPICE_LOG=coppice_lab=debug`, in the run below).

## What it showed

`coppice drill scenarios/storm.toml --speedup 4`, at load 100 to 150, one run: 120 of 120 batches
on time, and no violation.

| fault | longest gap, real seconds |
|---|---|
| a minority with the leader is partitioned | 1.50 |
| the leader is killed, paused, wiped | 1.23, 1.09, 1.09 |
| the leader's clock moves an hour | 0.09 |
| a follower is rolled back | 0.06 |
| all are killed for 7.5 s | 10.54 |

The two large scenarios failed, with `--duration 15s` and at load 95 to 320. That is far less CPU
than the design gives them, but a shortage of CPU may cost only time. None of this is fixed yet.

- `scale.toml --provers-per-process 100`: as 20,000 provers arrived at once, two coordinators ran
  out of files and stopped, since their next write to disk failed.
- The same under `nice`: Raft kept electing, and not one stake was committed in a minute.
- `real-bytes.toml --provers-per-process 50`: no batch was final after 155 s, a read went
  unanswered for a minute, Raft reached term 24, and provers that had sent a valid proof in time
  were slashed. Whether the drill's own proxies added to the delay was not measured.

## The benchmark's load

A closed loop saturates only if it keeps enough in flight. With 600 provers of two slots and 64 open
batches, `coppice bench --seconds 10` at load 22 gave 9,735 jobs a second. The coordinators spent
1,842 µs of CPU on a job and the load generator 455, so it is not the bottleneck.

I meant to choose among one, two, four and eight slots by measuring. At load 160 to 260 the two runs
of one setting differed by up to four times (765 and 3,175 jobs a second for two slots), so that
showed nothing, except that the benchmark needs a quiet machine. Two stayed, by arithmetic: 1,200
jobs in flight are enough for 60,000 a second, if a job's round trips ever fall to 20 ms together.
