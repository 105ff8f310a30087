"""Real meter files, imported as they are. `checks/real-meters` fetches them and runs this."""
