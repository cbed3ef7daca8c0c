# Uneven machines in a forecast

The fit and its checks are being measured.
