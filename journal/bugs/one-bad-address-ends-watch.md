# `watch` ended if one address refused while the others were briefly out of reach

**Cured.** Found by an independent test of the clients.

**Cause.** A plain request took one lasting refusal, with no answer from the rest, for a final one. Streams already needed all to refuse.

**Cure.** So do requests now, and the error names what each address did.

**Test.** `test_a_proxy_that_has_lost_its_gateway_ends_nothing` in tests/client/test_client.py.
