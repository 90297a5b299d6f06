# Scripts that showed bugs

Models that tested the system wrote these to show their finds on real processes. They are kept as evidence, and are no part of `make test`. Each bug's page names the Go test that guards it.

They run as root from a built checkout, and build on the testers' harness, which is not in this repository. Set `LANTERNWAY_BUGS` to the folder that has its `faults/lib.py`.
A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if its set-up has failed. `--control` leaves the trigger out.
