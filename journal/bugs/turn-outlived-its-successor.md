# A cancelled execution ended the job's next turn, and the daemon panicked

**Found by** `a_backend_whose_executions_hang_is_replaced`, before any release had the bug.

**How it showed.** A backend's execution hung until the daemon's patience ended. The daemon then panicked with "a turn has begun", and the batch never became final.

**Cause.** The thread of a cancelled execution keeps its turn on the device until it returns. The job took its next turn meanwhile, under the same ticket, and the end of the first removed the second. Only a comment had said that the last turn must be over.

**Fix.** `Device::turn` waits for the end of the ticket's last turn, so no caller can get that wrong.

**Test.** The one above.
