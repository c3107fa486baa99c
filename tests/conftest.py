import os

# As the command line does: OpenBLAS's idle threads spin, and starve the other tests.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
