# The last check of 0.6.0

A model that wrote none of the code is checking real agents against the promises. Its runs will be listed here once the final code has been checked.
