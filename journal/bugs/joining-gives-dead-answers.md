# Joining could give a dead UUID, or a link that browsers refuse

Suspected by an independent test of access, from reading.

| how it showed | cause | cure | test |
| --- | --- | --- | --- |
| The same `request`, after its UUID was replaced, got the old one | The UUID is derived from the request | 403, with the reason | `test_asking_again_does_not_give_a_uuid_that_has_been_replaced` |
| An invitation's link had the private host | It came from the layout | The host of this machine's public certificate | `test_a_link_has_the_host_of_the_public_certificate` |
| A page's name of 300 letters gave 500 | The static route asked the file system | Only the files that exist have routes | `test_a_page_with_a_name_too_long_for_a_file_is_not_found` |

A repeated request with another site keeps the first. That is no bug: the answer has the `site` that was saved.
