"""The checked history: real nodes under load and faults, a record of what clients sent and got, and its judge."""
