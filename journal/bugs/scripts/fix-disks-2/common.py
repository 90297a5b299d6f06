"""What the scripts of this folder share. It is running/common.py, which brings faults/lib.py and builds earlier releases."""
import os, runpy, sys

sys.dont_write_bytecode = True
BUGS = os.environ["LANTERNWAY_BUGS"]
globals().update({k: v for k, v in runpy.run_path(BUGS + "/running/common.py").items() if not k.startswith("__")})
