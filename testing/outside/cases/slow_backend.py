"""slow_backend.py proofs|checks SECONDS COMMAND...: the backend COMMAND, with each such call held for so long first.

A cancel ends the wait. For each held call that the backend rejects, the caller's process id is added to the file `rejections`.
"""

import os, subprocess, sys, threading

SLOW, REJECTED = dict(proofs=(6, 7), checks=(8,))[sys.argv[1]], 8  # Fields of Call and Reply in backend.proto.
backend, lock = subprocess.Popen(sys.argv[3:], stdin=subprocess.PIPE, stdout=subprocess.PIPE), threading.RLock()
held, slowed = {}, set()


def frames(pipe):
    """Each frame, with the bytes of its id and the field number of its kind."""
    while head := pipe.read(4):
        message = pipe.read(int.from_bytes(head, "big"))
        after_id = next(at + 1 for at in range(1, 11) if message[at] < 128) if message[0] == 8 else 0
        yield head + message, message[:after_id], message[after_id] >> 3


def release(call):
    with lock:
        if call in held:
            backend.stdin.write(held.pop(call))
            backend.stdin.flush()


def pass_replies():
    for frame, call, field in frames(backend.stdout):
        if call in slowed and field == REJECTED:
            with open("rejections", "a") as file:
                print(os.getppid(), file=file)
        sys.stdout.buffer.write(frame)
        sys.stdout.buffer.flush()
    os._exit(1)


threading.Thread(target=pass_replies, daemon=True).start()
for frame, call, field in frames(sys.stdin.buffer):
    with lock:
        release(call)
        held[call] = frame
    if field in SLOW:
        slowed.add(call)
        threading.Timer(float(sys.argv[2]), release, [call]).start()
    else:
        release(call)
os._exit(0)
