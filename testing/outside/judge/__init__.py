"""Judges a record against promises.md. Each assertion begins with the number of its promise, and has a doctored record in doctor.py."""
from . import bridge, changes, leases, ledger, plans, rollups, times, service, spans
from .service import command_line, faults, recoveries
from .verdict import CHECKS, Verdict
