# After an outage, nothing is decided by the old time

## The problem

The time needs three rounds of fresh readings to step. [Each node waited for that](bugs/late-after-a-pause.md) before it signed a verdict, and each new kind of
verdict had to remember to. Custody [did not](bugs/final-by-the-old-time.md). Slashes and amendments have no verdict at all: they fall due on the lease clock,
which moved with the first round, so they too were dated from before the outage. The market itself did not know that its time was stale.

## What the log can show

An outage leaves no trace in the log until the first fresh reading. An entry that comes before that reading follows the same entries as it would have in calm,
and the market is a function of those. So the market can only guard what comes after that reading, unless every batch waits for readings that are signed
after its custody, which is two more round trips. What comes before it must be guarded by those who know, which are the nodes with their own clocks.

| the verdict is | who holds it back |
|---|---|
| logged between the first fresh reading and the step | the market: its time is *in doubt* (`market/clock/doubt.rs`) |
| signed after the outage | its signer, until the time agrees with its clock |
| signed before, and proposed after | its proposer. That wait is in `Log::commit_with`, which every verdict passes |
| signed and proposed before, and committed after, as by a leader that was alone | nobody can. The batch is dated at the outage's start, and a majority did have its proof then |

## The options

| option | verdict |
|---|---|
| Only add the wait to the custodian | It leaves slashes, amendments and old verdicts, and the next kind of verdict can forget again |
| A signer's clock in each verdict, and no waits | Not built. Attestations are frozen. A submission or a delivery cannot wait inside the market, so a stale one would be refused and vetted again, and a bare majority with one wrong clock would be refused for ever. Reads and orders need the wait anyway |
| A guard at each slash and amendment | Leases would stay held past their expiry, which other rules take to be impossible |
| **The lease clock stands still in a doubt, and finality waits** | Chosen. Nothing falls due, so no rule needs to know |
| The lease clock never makes up for a doubt | One member that leaps at each reading could then stop it. It makes up one step, as after any outage |

A doubt begins with a reading that is over a second and one interval ahead of both the time and its signer's last. A clock that [was ahead already](bugs/wrong-clock-stops-the-lease-clock.md) begins none, so one that stays wrong raises a doubt only once.
It ends when the time has caught up, or a majority's fresh readings bear it out, or after ten rounds. No reading both ends one and begins the next: on a log whose
rounds take seconds, every reading leaps, and nothing would ever be final.

Admissions and rewards are not held in a doubt, since the market could only refuse them. Their signers and their proposer wait.

## What it costs

Nothing in calm: no entry and no round trip. When one member's clock is stepped forward, finality and the lease clock wait for two rounds of readings, or for ten with a bare
majority. A lying member can cause that again and again, which delays each batch by up to two rounds. While rounds take over a second, finality can wait for the next step of the time.
