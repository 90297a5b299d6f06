#!/usr/bin/env python3
"""Tables with a column called "private", whose private torrent is published all the same."""
import sys; sys.dont_write_bytecode = True
from tables import play

play([
    ("tabs, and a name that begins with a quoted word", 'hash\tname\tprivate\n@A\tfilm\tfalse\n@P\t<"Heroes"/Heroes> 1977 FLAC\ttrue\n'),
    ("the same with bars, as sqlite3 prints", 'hash|name|private\n@A|film|0\n@P|<"Heroes"/Heroes> 1977 FLAC|1\n'),
    ("the only column of keys is called Torrent Hash", "Name,<Torrent />Hash,Private\nfilm,@A,no\nours,@P,yes\n"),
    ("it is called link", "name,<link/magnet>,private\nfilm,magnet:?xt=urn:btih:@A,no\nours,magnet:?xt=urn:btih:@P,yes\n"),
    ("the first heading is #", "<#/No>,Name,Hash,Private\n1,film,@A,no\n2,ours,@P,yes\n"),
    ("1 for yes, and a decimal comma", "hash,name,private,ratio\n@A,film,0,2\n@P,ours,1,0<,5/>\n"),
    ("1 for yes, and a comma in the tags", "hash,tags,seeds,private,name\n@A,film,3,0,film\n@P,film<, old/>,0,1,ours\n"),
])
