"""The parts of bench/time-sheet."""
