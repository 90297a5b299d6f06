#!/usr/bin/env python3
"""Tables without any private torrent, of which a sound row is left out."""
import sys; sys.dont_write_bytecode = True
from tables import play

play([
    ("tabs, and an empty last cell", "hash\tname\tprivate\tcomplete\ttags\n@A\tfilm\tfalse\ttrue\t</old>\n"),
    ("a comma in the name, and an empty last cell", "hash,name,private,tags\n@A,Paris, Texas,no,</old>\n"),
    ("f for false, as PostgreSQL writes", "hash,name,private\n@A,film,<f/false>\n"),
    ("0.0, as pandas writes a column with gaps", "hash,name,private\n@A,film,<0.0/0>\n"),
])
