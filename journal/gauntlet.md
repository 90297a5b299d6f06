# 50,000 real nodes on protocol 3

**The question, written before any machine was borrowed.** One machine holds about 4,000 real nodes, and the simulator gives its peers all computing for free.
Do the promises hold among 50,000 real nodes with four zones or more, where nearly every peer is a stranger whose work and signatures must be checked,
through an eclipse, a real power cut and a partition? How many lookups a second does each core carry there, and does the simulator agree within 20%?

**The plan.** A rehearsal at a tenth of the size, with as many peers on each machine, shows what a machine carries. The full run then takes the fewest cores that it supports.
The first core's run had 250 machines, whose start alone took 9 minutes, so this one tries fewer and larger machines.
