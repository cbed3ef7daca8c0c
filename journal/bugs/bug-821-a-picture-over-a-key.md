# 821. A QR code could take the place of a key

`request --svg FILE` replaced whatever was there, so that a till can show each sale under one name. With `--svg shop.key` the account's key was gone, with status 0. A model that tested requests, and wrote none of them, found it.

**The fix** replaces only an empty file or an SVG picture. `a_picture_takes_the_place_of_an_earlier_one_and_of_no_other_file` failed without it.
