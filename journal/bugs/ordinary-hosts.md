# Nine assumptions about the host

A reading of the code against the manuals of systemd, Docker and our libraries found most of these. Only the first and SIGHUP had been seen to fail.

| the fault | the fix | not chosen | test |
|---|---|---|---|
| A name was served on `0.0.0.0`, so a network whose names have only IPv6 never started. The lab had its own copy of the guess | One function. A name gets `[::]` with `IPV6_V6ONLY` off, or `0.0.0.0` on a kernel without IPv6 | Resolving the name at `init`: the record may not exist yet, or change | `loopback_stays_private_and_a_name_is_served_on_both_families` |
| A renewed certificate needed a restart | A handshake reads the files again, every 2 s at most | Reloading at SIGHUP: each user must then set up a hook | `an_authority_s_certificate_is_served_beside_the_coordinator_s_own` |
| SIGHUP killed a daemon, with no hand-over | Daemons ignore it | A clean stop: `Restart=on-failure` would leave the node down | `a_request_to_reload_ends_no_daemon` |
| A backend could read the password's file, its parent's environment and memory, and on a shared host the coordinator's key | systemd passes a file of root's as standard input. The parent is undumpable. The prover has its own user | Only hiding the variable: the path of a credential is easy to guess | `no_backend_can_open_a_password_…`, `a_backend_is_told_neither_the_password_nor_its_file` |
| `EIO` on a key, config, genesis or anchor gave status 2, after which systemd never restarts | `is_machine_fault` sorts every such error | Restarting after any status: a prover whose name was taken over would take the name back | `a_failed_read_is_the_machine_s_fault_…` |
| Compose lost its containers at Docker's restart, and the prover's name with its container | `unless-stopped`, `hostname`, and 10 minutes to stop | | `the_containers_outlast_docker_s_restart_…` |
| One lost heartbeat held back the next | [Already fixed](lost-heartbeat.md) | | |
| h2 ends a connection at its 1,024th own reset | The peer port lifts that limit for members | Lifting it for everybody: it is a defence. tonic has no such setting for the dialling side | none: it was never provoked, and costs one reconnection |
| Clients could hold 2.5 GiB, whatever the cgroup allowed | They get half of the cgroup's limit, and at least 256 MiB for each class | Going by the host's memory too: that would lower bounds that users have chosen on small hosts with swap | `clients_get_half_of_a_small_cgroup_…` |

No code can shield Raft from a CPU quota, which pauses every thread. `deploy/README.md` says to limit by cores or by weight.

Not run: systemd itself, Docker, and a kernel without IPv6. Outside the shipped units, a backend can still read any password file that its user can.
