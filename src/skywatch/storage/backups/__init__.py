"""Copying a running cluster to a folder, and making a new cluster from one."""
