# Unfinished fixes
