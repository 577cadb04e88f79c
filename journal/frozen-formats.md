# Formats that never change again
