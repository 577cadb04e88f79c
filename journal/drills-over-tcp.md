# Drills over real TCP, and what they count

**The problem.** A drill's relays add delay, but no slow start, no socket buffers and no full lines. [Those cost a block seconds](real-tcp.md), and only scripts outside the project could show it.

| option | outcome |
|---|---|
| The kernel's netem | The kernel at hand lacks it, as many do |
| One namespace, with addresses that name both ends | A coordinator dials other coordinators' workers at their true addresses, so those bytes would have had no delay |
| **A namespace for each server, and a router in the drill** | Chosen. Clients share the drill's namespace, and each binds its own address, so a fleet still packs into few processes |

Clients keep their relays, with no delay, so cuts and lost power work as in any drill. The router takes packets of up to 64 kB, and a loss drops one whole.
The leader's site cannot be chosen: no public call hands the lead to a given node.

**Bytes.** The kernel counts them for a namespace, and not for a process, and relays would count twice. Every connection is accepted by one coordinator or worker.
So each counts both ways on what it has accepted, and the drill adds up their `/metrics`. That works the same on separate machines, as does the CPU time beside it.

**What failed first.** The cluster never seemed ready. The drill's own consoles dialled URLs without addresses, which had worked only on loopback.
