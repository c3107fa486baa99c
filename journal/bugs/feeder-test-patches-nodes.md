# A feeder's test failed now and then

Found by a run of the whole suite.

**Cause.** The test replaced `random.sample` for the whole process. An ingest node that chose its lookouts in that time drew an address, and crashed. The product was not at fault.

**Cure.** The feeder alone gets the rigged generator. What the test asserts is unchanged.

**Test.** `test_a_name_whose_lookup_hangs_does_not_keep_the_feeder_from_the_next`.
