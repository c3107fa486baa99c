# The systemd unit could not start an installation in a home folder

**Cured.** Found by an independent reading of systemd's manual. The README installs into a clone, which is usually under /home.

**Cause.** `deploy-files` wrote that path into a unit with `ProtectHome=yes`.

**Cure.** The unit has `ProtectHome=tmpfs`, and binds only the installation, its interpreter and its source. We have checked the paths, and have not run the unit under systemd.

**Test.** tests/test_deploy_files.py.
