# 823. A scan that heard no node said that it was safe to pay again

`transfer --request` gave status 1 if no node answered, as plain `transfer` does when it has signed nothing. But a request keeps no file between scans, so an earlier scan may have paid, and status 1 invites a payment in another way.

**The fix** gives 3 for every failure but a proven expiry and another chain. Its author found and mended this, and a model that wrote none of it saw `a_request_is_paid_once_by_runs_that_meet_or_come_later_and_its_receipt_pays_no_other` fail without the fix.
