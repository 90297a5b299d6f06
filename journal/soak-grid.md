# Soaking the grid
