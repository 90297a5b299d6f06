# Shared lists

The measurements are being taken.
