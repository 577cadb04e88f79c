# A backlog must not lower capacity
