"""The library of ../topics, under its own name."""

import os, lib

exec(open(os.path.dirname(lib.__file__) + "/topics/lib_topics.py").read())
