# Review of first starts and restore permits
