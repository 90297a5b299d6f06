# Light client

The measurements are being taken.
