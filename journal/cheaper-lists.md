# Cheaper lists

The measurements are being taken.
