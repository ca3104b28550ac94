"""The parts of `bench/bad-night`."""
