"""Operators, provers, payers and readers, honest and otherwise. They only act; the judge decides."""
from .operators import *
from .payers import *
from .provers import *
from .readers import *
from .tasks import *
