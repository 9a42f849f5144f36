#include "store/stored_result.h"
