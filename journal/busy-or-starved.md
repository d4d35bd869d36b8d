# Busy or starved
