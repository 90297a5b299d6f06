#!/usr/bin/env python3
"""Tables with a column called "private" that were read rightly before 1aafbe65."""
import sys; sys.dont_write_bytecode = True
from tables import play

play([
    ("blank space, and a name that ends in 1", "Hash Name Private\n@A Season <1/2> false\n@P ours true\n"),
    ("blank space, and a name with an X", "Hash  Name  Private\n@A  Malcolm <X/Z> 1992  No\n@P  ours  Yes\n"),
    ("a comma in the name, and one seed", "hash,name,seeds,private\n@A,Paris, Texas,<1/2>,false\n@P,ours,2,true\n"),
    ("the empty last cell is left off, and one seed", "hash\tname\tseeds\tprivate\ttags\n@A\tfilm\t<1/2>\tfalse\n@P\tours\t2\ttrue\n"),
    ("a comment that has the word", "// films, <private/old>, music\n@A,film,700\n"),
    ("a tick for yes, a comma in the name, no seeds", "hash,name,seeds,private\n@A,film,2,\n@P,Paris, Texas,<0/2>,\u2713\n"),
    ("-1 for yes, as Access writes", "hash,name,seeds,private\n@A,film,2,0\n@P,Paris, Texas,<0/2>,-1\n"),
])
