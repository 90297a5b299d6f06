#!/usr/bin/env python3
"""K5, A14: an expired IPNS record is documented to get 422. The control's record is good."""
import sys; sys.dont_write_bytecode = True
from home import *


def story(w):
    found(w)
    name = Name()
    status, body = name.put(name.record("/ipfs/" + random_cid(), 1, 3600 if CONTROL else -60))
    if status != (200 if CONTROL else 422):
        return f"it gets {status}: {body}"


main(story)
