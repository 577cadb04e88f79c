# One daemon drives all of a server's GPUs

## The problem

A server of eight GPUs needed eight daemons. Each was a small machine to the market, so no span could cover two GPUs, and a job that one GPU failed
could not go to its neighbour: its bond waited for that GPU to be mended.

## Who owns a GPU

| option | |
|---|---|
| The backend spreads its jobs over the GPUs | The daemon restarts and tests a backend as a whole, so one bad GPU would stop all. Each backend would need its own copy of the daemon's remedies |
| A `Device` for each GPU, and a job is given to one | A job's place in the queue would be lost when it moves, and a long queue on one GPU would stand beside an idle one |
| **One queue, and a process, a health and a limit for each GPU** | Chosen. With one GPU it is the old device, and that one's tests hold unchanged |

## Finding them

| option | |
|---|---|
| In the greeting | OpenVM opens the first GPU before `main`, and aborts if it is full. Then no other would be found |
| Their ids in the config file | One file could no longer serve a farm |
| Their numbers in the config file | The numbers shift when a GPU falls off the bus, and two processes then share one |
| `nvidia-smi` | It does not know what a job takes |
| **The backend's command `gpus`, at each start** | Chosen. It runs in a constructor, ahead of OpenVM's. Only `init` asks a backend that is not known to have it |

## Where a failed job goes

To try it on every GPU in turn, with each one's remedies, would take over twenty tries on eight GPUs, and outlast the lease. So the second GPU has the last word, and a bad job costs three tries.
That is wrong only if the second is bad too. So a second try prefers a GPU whose last job was proved, and moves on if its GPU stays out for a minute.

Moving a job away has a trap. One GPU found its own fault by trying the same job again, alone and on a new process. A broken GPU whose jobs all leave never gets that far, and is the least busy, so it draws every new job.
The evidence is now the job's proof on another GPU, which is better: the job is then known to be sound.

A wrong guess: that a rest which doubles would be enough for a GPU that passes its self-test and fails every job. It took four jobs each time that it woke, and wasted 48 tries in a simulated hour.
It now gets one job until it has proved one.

All of this has run on fakes only: in simulated time in `device/tests/gpus.rs`, and with real processes in the command line's tests. One real GPU was at hand.

## Left open

A backend with a partial leak that passes its self-test can still have a job blamed, on a machine with one processor, while no restart is due.
To test only new processes would close that, but any operator could then restart a backend once for each batch, and on CPUs a start takes 82 CPU-seconds.
With two GPUs the job gets a second opinion. The zkVM backend replaces its proving process after each failure of a lone job, so it has no such leak.
