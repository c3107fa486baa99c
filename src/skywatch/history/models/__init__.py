"""Every version of the model, as the calibrator and the learner save it and others read it."""
