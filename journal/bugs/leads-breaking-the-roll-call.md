# Leads from breaking the roll call

A model tested the roll call on real processes at 9cb4f2f3. Its long runs have yet to end.
